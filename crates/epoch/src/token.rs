//! Session tokens: an epoch that a client can carry to another connection.
//!
//! A token is `cluster-epoch-checksum` in hexadecimal. The checksum catches mangling, not forgery:
//! a session that is given an epoch which its node lacks asks the sequencer whether it exists.
//!
//! The checksum is preceded by part of the epoch's [mark](crate::history), since its number may be used again.

use crate::ids::mix;
use crate::{Epoch, TokenError};

/// What a client has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    pub epoch: Epoch,
    /// `None` if the epoch's mark was not known, or an earlier version made the token.
    pub(crate) history: Option<u32>,
}

/// In place of a mark, in a token that stands for several whose histories are not yet known.
pub(crate) const MIXED: u32 = 0;

impl Token {
    /// One that covers both. If they differ, it is good only once no shard is in doubt.
    pub fn merge(self, other: Token) -> Token {
        let history = if self.history == other.history { self.history } else { Some(MIXED) };
        Token { epoch: self.epoch.max(other.epoch), history }
    }
}

pub(crate) fn encode(cluster: u64, Token { epoch, history }: Token) -> String {
    let checksum = mix(mix(cluster) ^ epoch.0);
    match history {
        None => format!("{cluster:x}-{:x}-{:08x}", epoch.0, checksum as u32),
        Some(history) => {
            let checksum = mix(checksum ^ u64::from(history));
            format!("{cluster:x}-{:x}-{history:08x}{:08x}", epoch.0, checksum as u32)
        }
    }
}

pub(crate) fn decode(cluster: u64, text: &str) -> Result<Token, TokenError> {
    let mut fields = text.split('-').map(|field| (u64::from_str_radix(field, 16), field.len()));
    let (Some((Ok(issuer), _)), Some((Ok(epoch), _)), Some((Ok(rest), digits))) =
        (fields.next(), fields.next(), fields.next())
    else {
        return Err(TokenError::Malformed);
    };
    let token = Token { epoch: Epoch(epoch), history: (digits > 8).then_some((rest >> 32) as u32) };
    if encode(issuer, token) != text {
        return Err(TokenError::Malformed);
    }
    if issuer != cluster {
        return Err(TokenError::OtherCluster);
    }
    Ok(token)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn only_its_own_cluster_reads_a_token(cluster: u64, epoch: u64, history: Option<u32>) {
            let seen = Token { epoch: Epoch(epoch), history };
            let token = encode(cluster, seen);
            prop_assert_eq!(decode(cluster, &token), Ok(seen));
            prop_assert_eq!(decode(cluster ^ 1, &token), Err(TokenError::OtherCluster));
        }

        #[test]
        fn a_mangled_token_is_malformed(
            epoch: u64,
            history: Option<u32>,
            at: prop::sample::Index,
            wrong: char,
        ) {
            let token = encode(7, Token { epoch: Epoch(epoch), history });
            let at = at.index(token.len());
            let mangled = format!("{}{wrong}{}", &token[..at], &token[at + 1..]);
            prop_assume!(mangled != token);
            prop_assert_eq!(decode(7, &mangled), Err(TokenError::Malformed));
            prop_assert_eq!(decode(7, &token[..at]), Err(TokenError::Malformed));
        }
    }
}
