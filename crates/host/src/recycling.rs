//! An allocator that hands a worker back the memory that it freed last.
//!
//! A fill or a step makes dozens of buffers that last for microseconds. mimalloc gives out all of a
//! page's free blocks before it reuses any, so each of those buffers is cold in the processor's cache.
//! Here a thread keeps a short stack of freed blocks for each size, and the one on top is warm.
//!
//! Invariant: a block that may be kept is always asked for with the whole size of its class, whichever
//! thread asks. So any block of a class can stand in for any other.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// What the allocator gives any block, and so the step between sizes.
const ALIGN: usize = 16;
/// Larger blocks are few, and are mostly written in long runs, which the processor reads ahead of.
const LARGEST: usize = 16 << 10;
/// One for each size up to the largest.
const CLASSES: usize = class_of(LARGEST).0 + 1;
/// Of each class, a thread keeps so many bytes or so many blocks, whichever is less: 1 MiB at most.
const KEPT_BYTES: usize = 48 << 10;
/// That number of blocks.
const KEPT_BLOCKS: usize = 64;

/// Wraps the process's allocator. It keeps nothing but on threads that ask it to [`recycle`].
pub struct Recycling<A>(pub A);

/// The blocks of one class that a thread keeps. They are not linked through themselves, since to read a link from
/// one that is cold would stall whoever asks for it.
struct Stack {
    height: Cell<u32>,
    most: Cell<u32>,
    blocks: [Cell<*mut u8>; KEPT_BLOCKS],
}

impl Stack {
    const fn new() -> Stack {
        let blocks = [const { Cell::new(null_mut()) }; KEPT_BLOCKS];
        Stack { height: Cell::new(0), most: Cell::new(0), blocks }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.height.set(self.height.get().checked_sub(1)?);
        Some(self.blocks[self.height.get() as usize % KEPT_BLOCKS].get())
    }

    /// Returns whether there was room.
    #[inline]
    fn push(&self, block: *mut u8) -> bool {
        let has_room = self.height.get() < self.most.get();
        if has_room {
            self.blocks[self.height.replace(self.height.get() + 1) as usize % KEPT_BLOCKS]
                .set(block);
        }
        has_room
    }
}

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack::new() }; CLASSES] };
}

/// To be called once by a thread. What it keeps is never freed, unless it [`stop`]s before it ends.
pub fn recycle() {
    STACKS.with(|stacks| {
        for (class, size) in (ALIGN..=LARGEST).step_by(ALIGN).map(class_of) {
            stacks[class].most.set((KEPT_BYTES / size).min(KEPT_BLOCKS) as u32);
        }
    });
}

/// Frees what this thread has kept, and keeps no more. [`Recycling`] must be the process's
/// allocator, if it is used at all.
pub(crate) fn stop() {
    STACKS.with(|stacks| {
        for size in (ALIGN..=LARGEST).step_by(ALIGN) {
            let Some((class, whole)) = Layout::array::<u8>(size).ok().and_then(classify) else {
                continue;
            };
            stacks[class].most.set(0);
            while let Some(block) = stacks[class].pop() {
                // SAFETY: the block was on this stack alone, and has the layout of its class. With no
                // room on the stack, it goes to the inner allocator.
                unsafe { std::alloc::dealloc(block, whole) };
            }
        }
    });
}

/// A size's class, and the size of that. Past 128 there are four to a doubling, as in mimalloc, so
/// that rounding up here wastes nothing more.
#[inline]
const fn class_of(size: usize) -> (usize, usize) {
    let last = size - 1;
    let shift = (last | 64).ilog2() as usize - 2;
    let steps = last >> shift;
    (4 * (shift - 4) + steps, (steps + 1) << shift)
}

/// The class of a block that may be kept, and what to ask the inner allocator for.
#[inline]
fn classify(layout: Layout) -> Option<(usize, Layout)> {
    if !(size_of::<usize>() + 1..=LARGEST).contains(&layout.size()) || layout.align() > ALIGN {
        return None;
    }
    let (class, size) = class_of(layout.size());
    Some((class, Layout::from_size_align(size, ALIGN).ok()?))
}

// These are kept out of line: inlined across crates, they crash the code generator of Rust 1.95.
//
// SAFETY: each block comes from the inner allocator with a layout that holds the one asked for, and
// goes back to it with the same. A kept block is on one stack, and is given out once.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, whole)) = classify(layout) else { return unsafe { self.0.alloc(layout) } };
        STACKS.with(|stacks| stacks[class].pop()).unwrap_or_else(|| unsafe { self.0.alloc(whole) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, whole)) = classify(layout) else {
            return unsafe { self.0.dealloc(block, layout) };
        };
        if !STACKS.with(|stacks| stacks[class].push(block)) {
            unsafe { self.0.dealloc(block, whole) };
        }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.alloc_zeroed(classify(layout).map_or(layout, |(_, whole)| whole)) }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (classify(layout), classify(wanted)) {
            (None, None) => unsafe { self.0.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;

    #[test]
    fn each_class_has_one_size_which_holds_its_members_closely() {
        for size in 1..=LARGEST {
            let (class, whole) = class_of(size);
            assert!(whole >= size && whole - size < ALIGN.max(size / 4 + 1), "{size}");
            assert_eq!(class_of(whole), (class, whole));
            assert_eq!(class_of(whole + 1).0, class + 1);
        }
    }

    #[test]
    fn the_last_block_freed_is_the_next_given_and_growing_keeps_its_bytes() {
        let (allocator, bytes) = (Recycling(System), |size| Layout::array::<u8>(size).unwrap());
        recycle();
        unsafe {
            let (first, second) = (allocator.alloc(bytes(100)), allocator.alloc(bytes(110)));
            allocator.dealloc(first, bytes(100));
            allocator.dealloc(second, bytes(110));
            assert_eq!([105, 97].map(|size| allocator.alloc(bytes(size))), [second, first]);
            first.write_bytes(7, 97);
            let (mut block, mut size) = (first, 97);
            for next in [112, 4000, 2 * LARGEST, 3 * LARGEST, 97] {
                (block, size) = (allocator.realloc(block, bytes(size), next), next);
                assert_eq!(std::slice::from_raw_parts(block, 97), [7; 97]);
            }
        }
    }
}
