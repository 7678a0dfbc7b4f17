//! `inet`: an address, and how many of its first bits name its network.
//!
//! A value is held as bytes that sort as PostgreSQL sorts addresses: the family, the network, the
//! length of its prefix, and then the whole address. So keys, indexes and comparisons need not know it.

use std::net::{IpAddr, Ipv4Addr};

use serde::{Deserialize, Serialize};

use crate::function::mistyped;
use crate::{SqlError, SqlResult, Type, Value};

/// The families, as the binary format numbers them.
const V4: u8 = 2;
const V6: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Inet {
    address: IpAddr,
    prefix: u8,
}

fn address_of(octets: &[u8]) -> Option<IpAddr> {
    let v4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
    v4.or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()
}

impl Inet {
    fn new(address: IpAddr, prefix: Option<u8>) -> Option<Inet> {
        let width = if address.is_ipv4() { 32 } else { 128 };
        Some(Inet { address, prefix: prefix.unwrap_or(width) }).filter(|it| it.prefix <= width)
    }

    fn family_and_octets(self) -> (u8, Vec<u8>) {
        match self.address {
            IpAddr::V4(address) => (V4, address.octets().into()),
            IpAddr::V6(address) => (V6, address.octets().into()),
        }
    }

    /// The family, and the address with all but its first `bits` cleared.
    fn network(self, bits: u8) -> Vec<u8> {
        let (family, octets) = self.family_and_octets();
        let kept = octets
            .into_iter()
            .zip(0_u8..)
            .map(|(octet, at)| octet & !(0xff_u16 >> bits.saturating_sub(8 * at).min(8)) as u8);
        [family].into_iter().chain(kept).collect()
    }

    pub fn to_value(self) -> Value {
        let parts = [self.network(self.prefix), vec![self.prefix], self.family_and_octets().1];
        Value::Bytes(parts.concat().into())
    }

    /// Of the bytes of a value.
    pub fn held(bytes: &[u8]) -> Option<Inet> {
        let (prefix, octets) = bytes.get(bytes.len() / 2..)?.split_first()?;
        Inet::new(address_of(octets)?, Some(*prefix))
    }

    pub fn parse(text: &str) -> SqlResult<Inet> {
        let (address, prefix) = text.split_once('/').map_or((text, None), |(a, p)| (a, Some(p)));
        let number = |text: &str| text.parse::<u8>().ok().filter(|it| it.to_string() == text);
        let read = || {
            let prefix = match prefix {
                Some(prefix) => Some(number(prefix)?),
                None => None,
            };
            Inet::new(address.parse().ok()?, prefix)
        };
        // PostgreSQL also reads some with leading zeros, such as `010.0.0.1`, or short, as `10/8`.
        let is_padded = |part: &str| part.len() > 1 && part.starts_with('0');
        let is_unusual = || {
            let is_short = prefix.is_some() && address.split('.').count() < 4;
            text.bytes().all(|byte| byte.is_ascii_digit() || b"./".contains(&byte))
                && (is_short || address.ends_with('.') || text.split(['.', '/']).any(is_padded))
        };
        read().ok_or_else(|| match is_unusual() {
            true => SqlError::unsupported(format_args!("the inet \"{text}\", written so,")),
            false => SqlError::invalid_text(Type::Inet, text),
        })
    }

    pub fn from_binary(bytes: &[u8]) -> Option<Inet> {
        let [family, prefix, _is_cidr, length, octets @ ..] = bytes else { return None };
        let is_whole = matches!((*family, *length, octets.len()), (V4, 4, 4) | (V6, 16, 16));
        Inet::new(address_of(octets).filter(|_| is_whole)?, Some(*prefix))
    }

    pub fn to_binary(self) -> Vec<u8> {
        let (family, octets) = self.family_and_octets();
        [&[family, self.prefix, 0, octets.len() as u8][..], &octets].concat()
    }

    fn host(self) -> String {
        match self.address {
            // PostgreSQL writes these in the old form that ends in an IPv4 address.
            IpAddr::V6(address) if (1 << 16..1 << 32).contains(&address.to_bits()) => {
                format!("::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }

    /// As a cast to text gives it.
    pub fn with_prefix(self) -> String {
        format!("{}/{}", self.host(), self.prefix)
    }

    /// As a result shows it: without the prefix, if that is the whole address.
    pub fn printed(self) -> String {
        if Inet::new(self.address, None) == Some(self) { self.host() } else { self.with_prefix() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InetOp {
    Host,
    Family,
    PrefixLength,
    /// `<<`.
    Inside,
    /// `<<=`.
    InsideOrSame,
    /// `&&`.
    Overlaps,
}

impl InetOp {
    pub(crate) fn call(self, args: &[Value]) -> SqlResult<Value> {
        let inet = |value: &Value| match value {
            Value::Bytes(bytes) => Inet::held(bytes),
            _ => None,
        };
        let agree = |a: Inet, b: Inet| {
            let bits = a.prefix.min(b.prefix);
            a.network(bits) == b.network(bits)
        };
        Ok(match (self, &args.iter().filter_map(inet).collect::<Vec<_>>()[..]) {
            (Self::Host, [it]) => it.host().into(),
            (Self::Family, [it]) => Value::Int(if it.address.is_ipv4() { 4 } else { 6 }),
            (Self::PrefixLength, [it]) => Value::Int(it.prefix.into()),
            (Self::Inside, &[a, b]) => (a.prefix > b.prefix && agree(a, b)).into(),
            (Self::InsideOrSame, &[a, b]) => (a.prefix >= b.prefix && agree(a, b)).into(),
            (Self::Overlaps, &[a, b]) => agree(a, b).into(),
            _ => return Err(mistyped(self)),
        })
    }
}
