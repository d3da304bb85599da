//! `COPY ... TO STDOUT`: a query's rows as text, as CSV, or in PostgreSQL's binary form.

use std::task::Poll;

use bytes::{Buf, BufMut, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pgwire::api::results::{CopyResponse, QueryResponse};
use pgwire::messages::copy::CopyData;
use pgwire::messages::data::DataRow;

use crate::writes::Layout;

/// With no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_END: i16 = -1;

/// The rows must be in the layout's format.
pub fn response(QueryResponse { row_schema, data_rows, .. }: QueryResponse, layout: Layout) -> CopyResponse {
    let (is_binary, has_header) = (layout.is_binary, layout.has_header);
    let mut messages = if is_binary {
        let mut start = BINARY_HEADER;
        let rows = data_rows.chain(stream::iter([Ok(DataRow::new(BytesMut::new(), BINARY_END))]));
        // Some clients expect the header in one message with the first row.
        rows.map_ok(move |row| [std::mem::take(&mut start), &row.field_count.to_be_bytes(), &row.data].concat()).boxed()
    } else {
        let header = has_header.then(|| line(row_schema.iter().map(|it| Some(it.name().as_bytes())), &layout));
        stream::iter(header.map(Ok)).chain(data_rows.map_ok(move |row| line(cells(&row.data), &layout))).boxed()
    };
    // pgwire wants a stream that threads can share.
    let next = Mutex::new(move |context: &mut std::task::Context| messages.poll_next_unpin(context));
    let messages = stream::poll_fn(move |context| -> Poll<_> { next.lock()(context) });
    CopyResponse::new(is_binary.into(), row_schema.len(), messages.map_ok(|it| CopyData::new(it.into())))
        .with_header(has_header || is_binary)
}

fn cells(mut row: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || Some(usize::try_from(row.try_get_i32().ok()?).ok().and_then(|it| row.split_off(..it))))
}

fn line<'a>(cells: impl Iterator<Item = Option<&'a [u8]>>, layout: &Layout) -> Vec<u8> {
    let (delimiter, null, mut out) = (layout.delimiter(), layout.null(), Vec::new());
    for cell in cells {
        let is_special = |byte: &u8| *byte == delimiter || b"\"\r\n".contains(byte);
        match cell {
            None => out.put_slice(null),
            Some(text) if !layout.is_csv => text.iter().for_each(|&byte| escape(byte, delimiter, &mut out)),
            Some(text) if text == null || text == b"\\." || text.iter().any(is_special) => {
                out.push(b'"');
                text.iter().for_each(|&byte| out.put_bytes(byte, 1 + usize::from(byte == b'"')));
                out.push(b'"');
            }
            Some(text) => out.put_slice(text),
        }
        out.push(delimiter);
    }
    out.pop();
    out.push(b'\n');
    out
}

fn escape(byte: u8, delimiter: u8, out: &mut Vec<u8>) {
    match byte {
        8..=13 => out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
        _ if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
        _ => out.push(byte),
    }
}
