//! Puts a schema before each table that a statement names without one. The rest of its text stays as it is.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use sqlparser::ast::{ObjectName, ObjectNamePart, Query, Visit, Visitor};
use sqlparser::dialect::GenericDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Location;
use xorcast_model::engine::Engine;
use xorcast_node::trial::Trial;

#[derive(Serialize, Deserialize)]
pub struct Qualifying {
    pub sql: String,
    /// Each with its schema, in the order of the search path.
    pub tables: Vec<(String, String)>,
}

impl Trial for Qualifying {
    const NAME: &str = "search of the schemas";
    type Finding = Result<String, String>;

    fn run(self, _: &dyn Engine) -> xorcast_node::Result<Self::Finding> {
        Ok(self.qualified())
    }
}

impl Qualifying {
    fn qualified(mut self) -> Result<String, String> {
        let mut finder = Finder::default();
        _ = Parser::parse_sql(&GenericDialect, &self.sql).map_err(|problem| problem.to_string())?.visit(&mut finder);
        let places = Vec::from_iter(crate::statement::places(&self.sql));
        finder.bare.sort();
        for (place, name) in finder.bare.into_iter().rev() {
            let table = self.tables.iter().find(|(_, table)| table.to_lowercase() == name);
            if let (Some((schema, _)), Ok(at)) = (table, places.binary_search_by_key(&place, |it| it.0)) {
                self.sql.insert_str(places[at].1, &format!(" {schema}."));
            }
        }
        Ok(self.sql)
    }
}

#[derive(Default)]
struct Finder {
    /// For each query around this place, the names that its `WITH` gives, and from where on they hold.
    scopes: Vec<Vec<(String, Location)>>,
    bare: Vec<(Location, String)>,
}

impl Visitor for Finder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|with| {
            with.cte_tables.iter().map(|it| {
                let from = if with.recursive { it.alias.name.span.start } else { it.closing_paren_token.0.span.start };
                (it.alias.name.value.to_lowercase(), from)
            })
        });
        self.scopes.push(named.collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, relation: &ObjectName) -> ControlFlow<()> {
        if let [ObjectNamePart::Identifier(only)] = &relation.0[..] {
            let (place, name) = (only.span.start, only.value.to_lowercase());
            if !self.scopes.iter().flatten().any(|(own, from)| *own == name && *from < place) {
                self.bare.push((place, name));
            }
        }
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_gets_the_first_schema_that_has_it_unless_a_with_has_its_name() {
        let tables = [("results", "a"), ("public", "a"), ("public", "b")].map(|(a, b)| (a.to_owned(), b.to_owned()));
        for (sql, expected) in [
            ("SELECT 'é', a FROM\n\"A\", b, c, latest.a", "SELECT 'é', a FROM\n results.\"A\",  public.b, c, latest.a"),
            ("WITH a AS (SELECT * FROM a) SELECT * FROM a", "WITH a AS (SELECT * FROM  results.a) SELECT * FROM a"),
            (
                "SELECT * FROM (WITH a AS (SELECT 1) SELECT * FROM a), a",
                "SELECT * FROM (WITH a AS (SELECT 1) SELECT * FROM a),  results.a",
            ),
        ] {
            assert_eq!(Qualifying { sql: sql.into(), tables: tables.to_vec() }.qualified(), Ok(expected.into()));
        }
    }
}
