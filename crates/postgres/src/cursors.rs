//! Named cursors. Each is a query's answer, which waits in a file and is read forwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use pgwire::api::results::{FieldInfo, QueryResponse, SendableRowStream};
use pgwire::error::PgWireResult;

use crate::{code, error};

/// Each may keep two files open.
const CURSORS_MAX: usize = 16;

#[derive(Default)]
pub struct Cursors(BTreeMap<String, Cursor>);

struct Cursor {
    fields: Arc<Vec<FieldInfo>>,
    rows: Arc<tokio::sync::Mutex<stream::Fuse<SendableRowStream>>>,
}

impl Cursors {
    pub fn check_room(&self, name: &str) -> PgWireResult<()> {
        if self.0.contains_key(name) {
            return Err(error(code::DUPLICATE_CURSOR, format!("there is a cursor {name:?} already")));
        } else if self.0.len() >= CURSORS_MAX {
            return Err(error(code::PAST_LIMIT, format!("a session may have {CURSORS_MAX} cursors at once")));
        }
        Ok(())
    }

    pub fn add(&mut self, name: String, QueryResponse { row_schema, data_rows, .. }: QueryResponse) {
        self.0.insert(name, Cursor { fields: row_schema, rows: Arc::new(data_rows.fuse().into()) });
    }

    fn find(&self, name: &str) -> PgWireResult<&Cursor> {
        self.0.get(name).ok_or_else(|| error(code::NO_CURSOR, format!("there is no cursor {name:?}")))
    }

    pub fn fields(&self, name: &str) -> PgWireResult<Vec<FieldInfo>> {
        Ok(self.find(name)?.fields.to_vec())
    }

    /// The cursor moves as the rows are sent.
    pub fn fetch(&self, name: &str, count: usize) -> PgWireResult<QueryResponse> {
        let Cursor { fields, rows } = self.find(name)?;
        let rest = stream::unfold(rows.clone(), |rows| async {
            let next = rows.lock().await.next().await;
            Some((next?, rows))
        });
        let mut response = QueryResponse::new(fields.clone(), rest.take(count));
        response.command_tag = "FETCH".into();
        Ok(response)
    }

    pub fn close(&mut self, name: &str) -> PgWireResult<()> {
        self.find(name)?;
        self.0.remove(name);
        Ok(())
    }
}
