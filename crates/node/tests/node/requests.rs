//! How long a request over HTTP lives, and how much it may hold.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode};
use futures::{StreamExt, stream};
use tokio::time::sleep;
use tower::ServiceExt;
use xorcast_node::http::{Role, TokenDigest, Tokens, router};

use crate::site::Site;

const MOMENT: Duration = Duration::from_secs(1);

struct Door {
    router: axum::Router,
    tokens: Tokens,
    _folder: tempfile::TempDir,
}

impl Door {
    /// Each role's name is its token.
    fn of(site: &Site) -> Self {
        let tokens =
            Tokens::new(&[Role::Read, Role::Admin].map(|role| TokenDigest::new(role.name(), role, role.name())));
        let folder = tempfile::tempdir().unwrap();
        Self { router: router(site.nodes[0].clone(), tokens.clone(), folder.path()).unwrap(), tokens, _folder: folder }
    }

    /// The body's last byte comes after `delay`.
    fn post(&self, role: Role, path: &str, body: String, delay: Duration) -> tokio::task::JoinHandle<StatusCode> {
        let late = stream::once(async move { sleep(delay).await }).map(|()| " ".to_owned());
        let body = Body::from_stream(stream::iter([body]).chain(late).map(Ok::<_, Infallible>));
        let request = Request::post(path).header("authorization", format!("Bearer {}", role.name())).body(body);
        let answer = self.router.clone().oneshot(request.unwrap());
        tokio::spawn(async { answer.await.unwrap().status() })
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_ends_with_its_token() {
    let site = Site::small().await;
    let door = Door::of(&site);
    let held = door.post(Role::Admin, "/v1/table/drop", r#"{"table": "t"}"#.into(), 2 * MOMENT);
    sleep(MOMENT).await;
    door.tokens.replace(&[]);
    assert_eq!(held.await.unwrap(), StatusCode::UNAUTHORIZED);
    sleep(2 * MOMENT).await;
    assert_eq!(site.nodes[0].tables().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn long_requests_of_one_role_are_bounded_and_keep_no_other_out() {
    let site = Site::small().await;
    let door = Door::of(&site);
    let long = |json: &str| json.to_owned() + &" ".repeat(1 << 20);
    let held = Vec::from_iter((0..40).map(|_| door.post(Role::Read, "/v1/explain", long("{}"), 9 * MOMENT)));
    sleep(MOMENT).await;
    assert!(held.iter().filter(|it| !it.is_finished()).count() <= 16);
    let create = door.post(Role::Admin, "/v1/tables", long(r#"{"statement": "u"}"#), MOMENT);
    assert_eq!(create.await.unwrap(), StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn unread_answers_of_one_role_are_bounded_and_keep_no_other_out() {
    let site = Site::small().await;
    let door = Door::of(&site);
    // The answer repeats the ID.
    let path = format!("/v1/job?id={}", "x".repeat(60_000));
    let get = async |role: Role| {
        let request = Request::get(&path).header("authorization", format!("Bearer {}", role.name()));
        door.router.clone().oneshot(request.body(Body::empty()).unwrap()).await.unwrap()
    };
    let mut unread = Vec::new();
    for _ in 0..600 {
        unread.push(get(Role::Read).await);
    }
    assert!((500..560).contains(&unread.iter().filter(|it| it.status() == StatusCode::NOT_FOUND).count()));
    assert_eq!(get(Role::Admin).await.status(), StatusCode::NOT_FOUND);
    unread.clear();
    assert_eq!(get(Role::Read).await.status(), StatusCode::NOT_FOUND);
}
