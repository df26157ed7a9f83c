//! Messages on a stream: a 32-bit big-endian length, then that many bytes.

use std::io;

use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// How much is allocated on the word of a length prefix alone.
const FIRST_ALLOCATION: usize = 64 * 1024;

/// Reads a frame of at most `limit` bytes, or `None` if the stream ends between frames.
///
/// Not cancel-safe: after dropping the future, drop the stream too.
pub async fn read_frame(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Option<Vec<u8>>> {
    let mut prefix = [0; 4];
    if stream.read(&mut prefix[..1]).await? == 0 {
        return Ok(None);
    }
    stream.read_exact(&mut prefix[1..]).await?;
    let len = u32::from_be_bytes(prefix) as usize;
    if len > limit {
        let message = format!("a frame of {len} bytes is over the limit of {limit}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut frame = Vec::with_capacity(len.min(FIRST_ALLOCATION));
    if stream.take(len as u64).read_to_end(&mut frame).await? < len {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Some(frame))
}

/// Writes a frame in one piece and flushes it.
pub async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    let len = u32::try_from(frame.len()).map_err(|_| io::ErrorKind::InvalidInput)?;
    stream.write_all(&[&len.to_be_bytes(), frame].concat()).await?;
    stream.flush().await
}

/// The longest frame of JSON, in bytes.
pub(crate) const MAX_JSON: usize = 4096;

pub(crate) async fn read_json<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let frame = read_frame(stream, MAX_JSON).await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(serde_json::from_slice(&frame)?)
}

pub(crate) async fn write_json(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> io::Result<()> {
    write_frame(stream, &serde_json::to_vec(value)?).await
}
