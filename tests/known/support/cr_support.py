"""Shared by the cr* scripts; standard library and cc. A cluster with voters and cache nodes, whose disks can hang or be slow."""
from hi_support import *

SHIM = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static volatile struct knobs { int64_t read, write, sync; char path[200]; } none, *k = &none;
__attribute__((constructor)) static void init(void) {
    int fd = open(getenv("DISK_KNOBS"), O_RDONLY); k = mmap(0, sizeof none, PROT_READ, MAP_SHARED, fd, 0); close(fd);
}
static int is_on_disk(int fd) {
    char link[40], path[400] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, (char *)k->path);
}
static void delay(volatile int64_t *ms, int fd) {
    if (!*ms || !is_on_disk(fd)) return;
    while (*ms < 0) usleep(5000);
    usleep(*ms * 1000);
}
ssize_t write(int fd, const void *d, size_t n) { delay(&k->write, fd); return syscall(SYS_write, fd, d, n); }
ssize_t pwrite(int fd, const void *d, size_t n, off_t at) { delay(&k->write, fd); return syscall(SYS_pwrite64, fd, d, n, at); }
ssize_t pwrite64(int fd, const void *d, size_t n, off64_t at) { delay(&k->write, fd); return syscall(SYS_pwrite64, fd, d, n, at); }
ssize_t pread(int fd, void *d, size_t n, off_t at) { delay(&k->read, fd); return syscall(SYS_pread64, fd, d, n, at); }
ssize_t pread64(int fd, void *d, size_t n, off64_t at) { delay(&k->read, fd); return syscall(SYS_pread64, fd, d, n, at); }
ssize_t preadv2(int fd, const struct iovec *v, int n, off_t at, int flags) {   /* What is slow to read is not in the kernel's cache. */
    if (k->read && is_on_disk(fd)) { errno = EAGAIN; return -1; }
    return syscall(SYS_preadv2, fd, v, n, at, 0, flags);
}
int fsync(int fd) { delay(&k->sync, fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(&k->sync, fd); return syscall(SYS_fdatasync, fd); }
'''
HANG = -1

class Mixed(Spread):
    "`roles` has a letter for each node: s for a store, v for a voter, and last c for a cache node."
    def __init__(s, roles="sss", **more):
        s.roles, s.tools = roles, tempfile.mkdtemp(prefix="shim-", dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, s.tools, True)
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-xc", "-", "-o", s.tools + "/shim.so"], input=SHIM.encode(), check=True)
        for i in range(len(roles)): open(f"{s.tools}/{i}", "wb").write(bytes(224))
        super().__init__(len(roles), env=lambda i: {"LD_PRELOAD": s.tools + "/shim.so", "DISK_KNOBS": f"{s.tools}/{i}",
            "TRIBUTARY_ROLE": {"s": "store", "v": "voter", "c": "cache"}[s.roles[i]]}, **more)
    def cli(s, verb, *a, **k):
        if verb == "init": a = ("--nodes", str(len(s.roles.rstrip("c"))), *a[2:])
        return super().cli(verb, *a, **k)
    def disk(s, i, read=0, write=0, sync=0, under=""):
        "Each such call on the node's files takes so many milliseconds longer, or hangs until the next call of this."
        with open(f"{s.tools}/{i}", "r+b") as f: f.write(struct.pack("qqq200s", read, write, sync, f"/node{i}/{under}".encode()))
    def drop_packets(s, pairs):
        "Between these pairs of nodes, and no others. It needs nft, and a network namespace of its own."
        rules = "".join(f"ip saddr {s.ip(a)} ip daddr {s.ip(b)} drop; " for pair in pairs for a, b in (pair, pair[::-1]))
        subprocess.run(["nft", "add table ip cut; delete table ip cut; table ip cut { chain input { type filter hook input priority 0; " + rules + "}; }"], check=True)
