//! A copy of the stores as they were once loaded, from which any number of runs can start.
//!
//! Invariant: an image is whole if it has its list of contents, which is written last.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::servers::rig::{Layout, Rig};

const CONTENTS: &str = "contents.json";
const NODES: &str = "nodes";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub seed: u64,
    pub scale: f64,
    pub layout: Layout,
}

#[derive(Clone, Copy)]
pub struct Image<'a>(pub &'a Path);

impl Image<'_> {
    /// `None` if it has yet to be made.
    pub fn contents(self) -> Result<Option<Contents>> {
        let path = self.0.join(CONTENTS);
        let contents = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let dir = self.0.display();
                ensure!(!self.0.join(NODES).exists(), "{dir} was never finished; remove it");
                return Ok(None);
            }
            text => {
                text.map_err(anyhow::Error::from).and_then(|it| Ok(serde_json::from_slice(&it)?))
            }
        };
        contents.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    /// The rig's nodes are stopped.
    pub fn save(self, rig: &mut Rig, contents: Contents) -> Result<()> {
        rig.save(&self.0.join(NODES))?;
        Ok(std::fs::write(self.0.join(CONTENTS), serde_json::to_vec(&contents)?)?)
    }

    pub fn restore(self, rig: &Rig) -> Result<()> {
        rig.restore(&self.0.join(NODES))
    }
}
