//! Carries rosters to and from boxes.
//!
//! It must work with a box whose certificate is older or newer than ours, so it accepts any. It sends no token, and
//! believes only signatures and receipts.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqwest::{RequestBuilder, StatusCode};

use super::roster::Roster;

pub const ROSTER_PATH: &str = "/roster";
/// Several times that of 4,000 boxes.
const ANSWER_BYTES_MAX: u64 = 2 << 20;
const CONNECT_WAIT_MAX: Duration = Duration::from_secs(2);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);

pub struct Peers {
    http: reqwest::Client,
    public_key: Vec<u8>,
}

impl Peers {
    pub fn new(public_key: Vec<u8>) -> Result<Self> {
        let http = crate::tls::client().danger_accept_invalid_certs(true).pool_max_idle_per_host(0);
        Ok(Self { http: http.connect_timeout(CONNECT_WAIT_MAX).timeout(ANSWER_WAIT_MAX).build()?, public_key })
    }

    /// The box's roster, if its serial number is higher than `after`.
    pub async fn fetch(&self, address: SocketAddr, after: u64) -> Result<Option<Roster>> {
        let bytes = answer(self.http.get(format!("https://{address}{ROSTER_PATH}?after={after}"))).await?;
        let roster = bytes.map(|bytes| Roster::verify(bytes, &self.public_key)).transpose()?;
        Ok(roster.filter(|roster| roster.serial() > after))
    }

    /// Returns the box's receipt for the roster that it then has.
    pub async fn push(&self, address: SocketAddr, roster: &Roster) -> Result<Bytes> {
        let request = self.http.put(format!("https://{address}{ROSTER_PATH}")).body(roster.bytes().clone());
        Ok(answer(request).await?.unwrap_or_default())
    }
}

async fn answer(request: RequestBuilder) -> Result<Option<Bytes>> {
    let response = request.send().await?;
    let status = response.status();
    if status == StatusCode::NO_CONTENT {
        return Ok(None);
    }
    ensure!(response.content_length().is_some_and(|bytes| bytes <= ANSWER_BYTES_MAX), "its answer is too long");
    let bytes = response.bytes().await?;
    ensure!(
        status.is_success(),
        "it said {status}: {:.200}",
        String::from_utf8_lossy(&bytes).escape_debug().to_string()
    );
    Ok(Some(bytes))
}
