//! Each request is declared once. That routes it, guards it by its role, and adds it to the OpenAPI document.

use axum::handler::Handler;
use axum::http::Method;
use axum::middleware::from_fn_with_state;
use axum::routing::{MethodFilter, get, on};
use axum::{Json, Router};

use super::openapi::{Document, Signature};
use super::{Api, Role, auth, order};

pub(super) struct Routes {
    api: Api,
    router: Router<Api>,
    document: Document,
}

impl Routes {
    pub fn new(api: Api) -> Self {
        Self { api, router: Router::new(), document: Document::new() }
    }

    pub fn into_router(self) -> Router {
        let document = Json(self.document.finish());
        self.router.route("/openapi.json", get(async move || document)).with_state(self.api)
    }

    pub fn get<T: 'static, A, H>(&mut self, path: &str, role: impl Into<Option<Role>>, handler: H, summary: &str)
    where
        H: Handler<T, Api> + Signature<A>,
    {
        self.add(Method::GET, path, role.into(), handler, summary);
    }

    pub fn post<T: 'static, A, H>(&mut self, path: &str, role: impl Into<Option<Role>>, handler: H, summary: &str)
    where
        H: Handler<T, Api> + Signature<A>,
    {
        self.add(Method::POST, path, role.into(), handler, summary);
    }

    pub fn put<T: 'static, A, H>(&mut self, path: &str, role: impl Into<Option<Role>>, handler: H, summary: &str)
    where
        H: Handler<T, Api> + Signature<A>,
    {
        self.add(Method::PUT, path, role.into(), handler, summary);
    }

    fn add<T: 'static, A, H>(&mut self, method: Method, path: &str, role: Option<Role>, handler: H, summary: &str)
    where
        H: Handler<T, Api> + Signature<A>,
    {
        self.document.add::<A, H>(&method, path, role, summary);
        let may_change = method == Method::POST;
        let mut route = on(MethodFilter::try_from(method).expect("a standard method"), handler);
        if let Some(role) = role {
            if may_change {
                route = route.route_layer(from_fn_with_state(self.api.clone(), order::keep));
            }
            route = route.route_layer(from_fn_with_state((self.api.clone(), role), auth::require));
        }
        self.router = std::mem::take(&mut self.router).route(path, route);
    }
}
