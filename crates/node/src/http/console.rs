//! The web console. It holds no data, so it needs no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Nothing loads from elsewhere, no string can become markup, and no other site can frame the page.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 23] = [
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("/console/console.css", "text/css; charset=utf-8", include_str!("../../console/console.css")),
    ("/console/advice.js", SCRIPT, include_str!("../../console/advice.js")),
    ("/console/api.js", SCRIPT, include_str!("../../console/api.js")),
    ("/console/chart.js", SCRIPT, include_str!("../../console/chart.js")),
    ("/console/csv.js", SCRIPT, include_str!("../../console/csv.js")),
    ("/console/dom.js", SCRIPT, include_str!("../../console/dom.js")),
    ("/console/feeders.js", SCRIPT, include_str!("../../console/feeders.js")),
    ("/console/format.js", SCRIPT, include_str!("../../console/format.js")),
    ("/console/feed.js", SCRIPT, include_str!("../../console/feed.js")),
    ("/console/history.js", SCRIPT, include_str!("../../console/history.js")),
    ("/console/job.js", SCRIPT, include_str!("../../console/job.js")),
    ("/console/jobs.js", SCRIPT, include_str!("../../console/jobs.js")),
    ("/console/live.js", SCRIPT, include_str!("../../console/live.js")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/outlook.js", SCRIPT, include_str!("../../console/outlook.js")),
    ("/console/overview.js", SCRIPT, include_str!("../../console/overview.js")),
    ("/console/result.js", SCRIPT, include_str!("../../console/result.js")),
    ("/console/runs.js", SCRIPT, include_str!("../../console/runs.js")),
    ("/console/state.js", SCRIPT, include_str!("../../console/state.js")),
    ("/console/subject.js", SCRIPT, include_str!("../../console/subject.js")),
    ("/console/verdict.js", SCRIPT, include_str!("../../console/verdict.js")),
    ("/console/warnings.js", SCRIPT, include_str!("../../console/warnings.js")),
];

pub(super) fn router() -> Router {
    let mut router = Router::new();
    for (path, content_type, text) in FILES {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get(async move || (headers, text)));
    }
    router
}
