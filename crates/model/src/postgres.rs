//! How the engine's SQL says what a PostgreSQL client means, where the two dialects spell different things alike.

/// The type `numeric`. Without a precision, it keeps all of a value's digits.
pub const ANY_NUMERIC: &str = "pg_numeric";
/// The type `varchar(n)`, a cast to which cuts a text to n characters.
pub const CUT_TEXT: &str = "pg_varchar";
/// Ends every query. A mean or quotient of exact numbers is rounded and compared as a `numeric` in it.
pub const EXACT_ROUNDING: &str = "\n/* pg_rounding */";
/// Starts a query of `postgres_fdw`, in which a `REAL` meets any other number as a `DOUBLE`.
pub const FOREIGN_SERVER: &str = "/* postgres_fdw */ ";
