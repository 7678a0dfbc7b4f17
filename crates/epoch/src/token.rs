//! Session tokens: an epoch that a client can carry to another connection.
//!
//! A token is `cluster-epoch-checksum` in hexadecimal. The checksum catches mangling, not forgery:
//! a session that is given an epoch which its node lacks asks the sequencer whether it exists.

use crate::membership::mix;
use crate::{Epoch, TokenError};

pub(crate) fn encode(cluster: u64, epoch: Epoch) -> String {
    format!("{cluster:x}-{:x}-{:08x}", epoch.0, mix(mix(cluster) ^ epoch.0) as u32)
}

pub(crate) fn decode(cluster: u64, token: &str) -> Result<Epoch, TokenError> {
    let mut fields = token.split('-').map(|field| u64::from_str_radix(field, 16));
    let (Some(Ok(issuer)), Some(Ok(epoch))) = (fields.next(), fields.next()) else {
        return Err(TokenError::Malformed);
    };
    if encode(issuer, Epoch(epoch)) != token {
        return Err(TokenError::Malformed);
    }
    if issuer != cluster {
        return Err(TokenError::OtherCluster);
    }
    Ok(Epoch(epoch))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn only_its_own_cluster_reads_a_token(cluster: u64, epoch: u64) {
            let token = encode(cluster, Epoch(epoch));
            prop_assert_eq!(decode(cluster, &token), Ok(Epoch(epoch)));
            prop_assert_eq!(decode(cluster ^ 1, &token), Err(TokenError::OtherCluster));
        }

        #[test]
        fn a_mangled_token_is_malformed(epoch: u64, at: prop::sample::Index, wrong: char) {
            let token = encode(7, Epoch(epoch));
            let at = at.index(token.len());
            let mangled = format!("{}{wrong}{}", &token[..at], &token[at + 1..]);
            prop_assume!(mangled != token);
            prop_assert_eq!(decode(7, &mangled), Err(TokenError::Malformed));
            prop_assert_eq!(decode(7, &token[..at]), Err(TokenError::Malformed));
        }
    }
}
