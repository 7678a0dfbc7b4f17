//! Sizes as people write them on a command line.

use std::fmt;
use std::str::FromStr;

use bytesize::{ByteSize, GIB, KIB, MIB, TIB};

/// A number of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(pub usize);

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Size, Self::Err> {
        // A lone letter is a binary unit, as it is for `dd` and Java. The library's are decimal.
        let is_letter = text.ends_with(['k', 'm', 'g', 't', 'K', 'M', 'G', 'T']);
        let size = [text, if is_letter { "iB" } else { "" }].concat().parse::<ByteSize>();
        let size = size.ok().filter(|size| (ByteSize(1)..ByteSize::eb(1)).contains(size));
        size.map(|size| Size(size.0 as usize)).ok_or("expected a size such as 256MiB or 1.5GiB")
    }
}

/// Never rounded, since it is passed on to other processes.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (bytes, units) =
            (self.0 as u64, [("TiB", TIB), ("GiB", GIB), ("MiB", MIB), ("KiB", KIB)]);
        let whole = units.into_iter().find(|(_, scale)| bytes.is_multiple_of(*scale));
        let (unit, scale) = whole.unwrap_or(("B", 1));
        write!(f, "{}{unit}", bytes / scale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse_and_print() {
        for (text, printed) in
            [("2MiB", "2MiB"), ("1.5g", "1536MiB"), ("1 kB", "1000B"), ("7", "7B")]
        {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), printed);
        }
        for text in ["", "MiB", "-1MiB", "0", "2 pints", "1é"] {
            assert!(text.parse::<Size>().is_err(), "{text}");
        }
    }
}
