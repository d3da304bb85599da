//! Streams a committed job's output from the boxes that hold it.

use bytes::{Buf, Bytes};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use xorcast_model::OutputPart;
use xorcast_model::engine::OutputFormat;

use crate::{Error, ErrorKind, Node, Result};

/// A part is a few megabytes compressed.
const PARTS_AT_ONCE_MAX: usize = 4;
/// Short frames are inflated together, to about this size.
const PIECE_BYTES: u64 = 1 << 20;

pub struct OutputFile {
    pub format: OutputFormat,
    pub is_provisional: bool,
    /// What `pieces` add up to.
    pub bytes: u64,
    /// Each was checked against the digest in the log.
    pub pieces: BoxStream<'static, Result<Bytes>>,
}

impl Node {
    /// The output from `offset` on.
    pub async fn output(&self, id: &str, offset: u64) -> Result<OutputFile> {
        let job = self.find_job(id).await?;
        let output =
            job.output().ok_or_else(|| Error::new(ErrorKind::NotNow, format!("job {id:?} has not committed")))?;
        let length: u64 = output.parts.iter().map(|part| part.bytes).sum();
        let bytes =
            length.checked_sub(offset).ok_or_else(|| Error::invalid(format!("the output has {length} bytes")))?;
        let (mut parts, mut skip) = (output.parts.as_slice(), offset);
        while let [first, rest @ ..] = parts
            && first.bytes <= skip
        {
            (parts, skip) = (rest, skip - first.bytes);
        }
        let (node, cpu) = (self.clone(), self.cpu.clone());
        // A revision's parts are excerpts of a few objects, and the next revision will have most of them too.
        let fetch = move |OutputPart { object, bytes }| {
            let node = node.clone();
            async move {
                let frames = node.recent_parts.fetch(node.vault.clone(), object.whole().into_owned()).await?;
                let own = frames.into_iter().skip(object.excerpt.map_or(0, |it| it.first_chunk as usize));
                let at_once = (u64::from(object.chunks) * PIECE_BYTES / bytes.max(1)).max(1);
                Ok::<_, Error>(stream::iter(own.take(object.chunks as usize)).chunks(at_once as usize).map(Ok))
            }
        };
        let inflate = move |frames: Vec<Bytes>| {
            let cpu = cpu.clone();
            async move { Ok(Bytes::from(cpu.brief(move || zstd::decode_all(&*frames.concat())).await?)) }
        };
        let frames = stream::iter(parts.to_vec()).map(fetch).buffered(PARTS_AT_ONCE_MAX).try_flatten();
        let pieces = frames.and_then(inflate).try_filter_map(move |mut piece| {
            let skipped = skip.min(piece.len() as u64);
            piece.advance(skipped as usize);
            skip -= skipped;
            future::ok((!piece.is_empty()).then_some(piece))
        });
        Ok(OutputFile { format: job.format, is_provisional: job.is_provisional(), bytes, pieces: pieces.boxed() })
    }
}
