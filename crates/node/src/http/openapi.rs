//! Expands the files in `openapi/` into an OpenAPI 3.1 document. Tests hold it against the router and real answers.
//!
//! A type is string, integer, number, boolean, null, a name from `[types]`, `[TYPE]` for a list, {TYPE} for a map, a|b for one
//! of some words, or a media type. TYPE? may be null or, in a request, left out. A description may follow, after ": ".
//! "..." names types whose fields are included.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::Role;

const AREAS: [&str; 5] = [
    include_str!("openapi/audit.toml"),
    include_str!("openapi/cluster.toml"),
    include_str!("openapi/data.toml"),
    include_str!("openapi/monitor.toml"),
    include_str!("openapi/schedules.toml"),
];

type Fields = BTreeMap<String, String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    requests: BTreeMap<String, Request>,
    types: BTreeMap<String, Fields>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    role: Option<Role>,
    summary: String,
    #[serde(default)]
    query: Fields,
    body: Option<String>,
    answer: String,
}

pub(super) fn document() -> Value {
    let (mut requests, mut types) = (BTreeMap::new(), BTreeMap::new());
    for area in AREAS {
        let description: Description = toml::from_str(area).expect("a test reads it");
        requests.extend(description.requests);
        types.extend(description.types);
    }
    let mut paths = json!({});
    for (line, request) in &requests {
        let (method, path) = line.split_once(' ').expect("a method and a path");
        paths[path][method.to_lowercase()] = operation(line, request);
    }
    let is_request = |name: &str| requests.values().any(|request| request.body.as_deref() == Some(name));
    let all_fields = |fields: &Fields| {
        let mut fields = fields.clone();
        let included = fields.remove("...").unwrap_or_default();
        fields.extend(included.split_whitespace().flat_map(|name| types[name].clone()));
        fields
    };
    let schemas: Map<_, _> =
        types.iter().map(|(name, fields)| (name.clone(), object(&all_fields(fields), is_request(name)))).collect();
    json!({
        "openapi": "3.1.0",
        "info": { "title": "xorcast", "version": env!("CARGO_PKG_VERSION") },
        "paths": paths,
        "components": { "schemas": schemas, "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } } },
    })
}

fn operation(line: &str, request: &Request) -> Value {
    let parameter = |(name, field): (_, &String)| {
        let (schema, is_optional) = field_schema(field);
        json!({ "name": name, "in": "query", "required": !is_optional, "schema": schema })
    };
    let mut operation = json!({
        "operationId": line.to_lowercase().replace(" /v1", "").replace(' ', "").replace(['/', '.'], "_"),
        "summary": request.summary,
        "security": Vec::from_iter(request.role.map(|role| json!({ "token": [role] }))),
        "parameters": Vec::from_iter(request.query.iter().map(parameter)),
        "responses": {
            "200": { "description": "Done", "content": content(&request.answer) },
            "default": { "description": "Refused", "content": content("Error") },
        },
    });
    if let Some(body) = &request.body {
        operation["requestBody"] = json!({ "required": true, "content": content(body) });
    }
    operation
}

fn content(kind: &str) -> Value {
    if kind.contains('/') { json!({ kind: {} }) } else { json!({ "application/json": { "schema": schema(kind) } }) }
}

/// A request leaves out what it lacks, and an answer gives it as null.
fn object(fields: &Fields, is_request: bool) -> Value {
    let (mut properties, mut required) = (Map::new(), Vec::new());
    for (name, field) in fields {
        let (schema, is_optional) = field_schema(field);
        required.extend((!(is_optional && is_request)).then_some(name));
        let schema = if is_optional && !is_request { json!({ "anyOf": [schema, { "type": "null" }] }) } else { schema };
        properties.insert(name.clone(), schema);
    }
    json!({ "type": "object", "properties": properties, "required": required })
}

/// Also says whether the field is optional.
fn field_schema(field: &str) -> (Value, bool) {
    let (kind, description) = field.split_once(": ").map_or((field, None), |(kind, text)| (kind, Some(text)));
    let mut schema = schema(kind.trim_end_matches('?'));
    if let Some(description) = description {
        schema["description"] = description.into();
    }
    (schema, kind.ends_with('?'))
}

fn schema(kind: &str) -> Value {
    let inner = || schema(&kind[1..kind.len() - 1]);
    match kind.as_bytes()[0] {
        b'[' => json!({ "type": "array", "items": inner() }),
        b'{' => json!({ "type": "object", "additionalProperties": inner() }),
        b'A'..=b'Z' => json!({ "$ref": format!("#/components/schemas/{kind}") }),
        _ if kind.contains('|') => json!({ "type": "string", "enum": Vec::from_iter(kind.split('|')) }),
        _ => json!({ "type": kind }),
    }
}
