//! One connection, from its first byte: TLS, and then message after message.
//!
//! pgwire has a loop of its own, which takes messages of up to 1 GiB. A box has half that much memory.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use futures::SinkExt;
use pgwire::api::cancel::DefaultCancelHandler;
use pgwire::api::store::PortalStore;
use pgwire::api::{ClientInfo, ClientPortalStore, DefaultClient, PgWireConnectionState as State};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::extendedquery::{MESSAGE_TYPE_BYTE_PARSE, Parse};
use pgwire::messages::simplequery::{MESSAGE_TYPE_BYTE_QUERY, Query};
use pgwire::messages::{
    PgWireBackendMessage, PgWireFrontendMessage as Message, SslNegotiationMetaMessage as Negotiation,
};
use pgwire::tokio::server::{PgWireMessageServerCodec, process_error, process_message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::codec::{Decoder, Framed};

use crate::handlers::Prepared;
use crate::session::Session;
use crate::statement::BAD_BYTES;
use crate::{Server, code, fatal};

/// Four times the longest SQL.
const MESSAGE_BYTES_MAX: usize = 1 << 20;
const LOGIN_MESSAGE_BYTES_MAX: usize = 16 << 10;

type Codec = PgWireMessageServerCodec<Prepared>;

pub async fn serve(
    server: &Server,
    session: Arc<Session>,
    mut tcp: TcpStream,
    peer: SocketAddr,
    tls: Option<TlsAcceptor>,
) -> io::Result<()> {
    xorcast_node::http::tune(&tcp)?;
    let (mut codec, mut unread) = (Codec::new(DefaultClient::new(peer, false)), BytesMut::new());
    loop {
        match (receive(&mut tcp, &mut codec, &mut unread).await?, &tls) {
            (Some(Message::SslNegotiation(Negotiation::PostgresSsl(_))), Some(tls)) => {
                tcp.write_all(b"S").await?;
                // Whatever came before the handshake was not encrypted, and is dropped.
                let stream = tls.accept(tcp).await?;
                let codec = Codec::new(DefaultClient::new(peer, true));
                return converse(server, session, stream, codec, BytesMut::new()).await;
            }
            (Some(Message::SslNegotiation(Negotiation::PostgresSsl(_) | Negotiation::PostgresGss(_))), _) => {
                tcp.write_all(b"N").await?
            }
            (Some(Message::CancelRequest(request)), _) => {
                server.cancellers.cancel(request.pid, &request.secret_key).await;
                return Ok(());
            }
            (Some(_), _) => return converse(server, session, tcp, codec, unread).await,
            (None, _) => return Ok(()),
        }
    }
}

async fn converse(
    server: &Server,
    session: Arc<Session>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static,
    codec: Codec,
    mut unread: BytesMut,
) -> io::Result<()> {
    let (mut reader, writer) = tokio::io::split(stream);
    let mut socket = Framed::new(writer, codec);
    let canceller = Arc::new(DefaultCancelHandler::new(server.cancellers.clone()));
    socket.set_state(State::AwaitingStartup);
    loop {
        let is_logging_in = matches!(socket.state(), State::AwaitingStartup | State::AuthenticationInProgress);
        let message = tokio::select! { biased;
            error = session.withdrawn() => Err(error),
            message = receive(&mut reader, socket.codec_mut(), &mut unread) => message,
        };
        let message = match message {
            Ok(None | Some(Message::Terminate(_))) => return socket.close().await,
            Ok(Some(message)) => message,
            Err(error) => return process_error(&mut socket, error, true).await,
        };
        let copy = if let State::CopyInProgress(is_extended) = socket.state() { Some(*is_extended) } else { None };
        let (is_extended, is_last) =
            (copy.unwrap_or(message.is_extended_query()), matches!(message, Message::CancelRequest(_)));
        let is_cancellable = matches!(message, Message::Query(_) | Message::Execute(_));
        let ends_batch = matches!(message, Message::Query(_) | Message::Sync(_)) || copy == Some(false);
        // After an error, messages are skipped until the batch ends.
        let admitted = match socket.state() {
            State::ReadyForQuery => session.held.lock().admit(&message),
            _ => Ok(None),
        };
        let [login, simple, extended, copies] = [(); 4].map(|()| session.clone());
        let work = async {
            let change = admitted?;
            // The client must hear of a failure, and then that the batch has ended.
            if let (Message::Sync(_), None) = (&message, copy)
                && let Err(error) = session.commit_rows_unless_in_block().await
            {
                socket.feed(PgWireBackendMessage::ErrorResponse(ErrorInfo::from(error).into())).await?;
            }
            process_message(message, &mut socket, login, simple, extended, copies, canceller.clone()).await?;
            change.into_iter().for_each(|change| session.held.lock().apply(change));
            Ok(())
        };
        // Dropping the work cancels its query.
        let outcome = tokio::select! { biased;
            error = session.withdrawn() => Err(error),
            () = session.cancelled(), if is_cancellable => Err(PgWireError::QueryCanceled),
            outcome = work => outcome,
            () = hung_up(&mut reader, &mut unread), if !is_logging_in => return Ok(()),
        };
        let outcome = outcome.map_err(|failure| session.owning_up_to_commit(failure));
        let ends_batch = ends_batch && !matches!(socket.state(), State::CopyInProgress(_));
        settle(&session, &mut socket, outcome.is_ok(), ends_batch);
        match outcome {
            // pgwire would take a failed login for a failed query, and be ready for the next.
            Err(error) if is_logging_in || error.is_fatal() => return process_error(&mut socket, error, true).await,
            Err(error) => process_error(&mut socket, error, is_extended).await?,
            Ok(()) if is_last => return Ok(()),
            Ok(()) => {}
        }
    }
}

/// Does what a message's end means to the transaction.
fn settle(
    session: &Session,
    client: &mut (impl ClientInfo + ClientPortalStore<PortalStore: PortalStore>),
    has_succeeded: bool,
    ends_batch: bool,
) {
    session.has_counted_rows.fetch_and(has_succeeded && !ends_batch, Relaxed);
    let mut scopes = session.scopes.lock();
    if !has_succeeded {
        scopes.fail();
    } else if ends_batch {
        scopes.end_batch();
    }
    client.set_transaction_status(scopes.status());
    if scopes.take_end() {
        client.portal_store().clear_portals();
        session.held.lock().close_portals();
    }
}

async fn receive(
    reader: &mut (impl AsyncRead + Unpin),
    codec: &mut Codec,
    unread: &mut BytesMut,
) -> PgWireResult<Option<Message>> {
    let is_logging_in = matches!(
        codec.client_info.state(),
        State::AwaitingSslRequest | State::AwaitingStartup | State::AuthenticationInProgress
    );
    let bytes_max = if is_logging_in { LOGIN_MESSAGE_BYTES_MAX } else { MESSAGE_BYTES_MAX };
    loop {
        let is_garbled = !is_logging_in && has_bad_sql(unread);
        if let Some(mut message) = codec.decode(unread).map_err(|error| fatal(code::PROTOCOL_VIOLATION, error))? {
            // pgwire gives all such bytes one character, which would make two names the same.
            if let Message::Query(Query { query, .. }) | Message::Parse(Parse { query, .. }) = &mut message
                && is_garbled
            {
                *query = query.replace(char::REPLACEMENT_CHARACTER, BAD_BYTES);
            }
            return Ok(Some(message));
        } else if unread.len() > bytes_max {
            return Err(fatal(code::PAST_LIMIT, format!("a message may have {bytes_max} bytes at most")));
        } else if reader.read_buf(unread).await? == 0 {
            return Ok(None);
        }
    }
}

/// Whether the next message has come whole, and has SQL that is not UTF-8.
fn has_bad_sql(unread: &[u8]) -> bool {
    let sql = || {
        let (&[kind, length @ ..], rest) = unread.split_first_chunk::<5>()?;
        let body = rest.get(..(u32::from_be_bytes(length) as usize).checked_sub(length.len())?)?;
        let texts_before = [MESSAGE_TYPE_BYTE_QUERY, MESSAGE_TYPE_BYTE_PARSE].iter().position(|&it| it == kind)?;
        body.split(|&byte| byte == 0).nth(texts_before)
    };
    sql().is_some_and(|it| str::from_utf8(it).is_err())
}

/// Reads ahead, since only reading shows that the client has gone.
async fn hung_up(reader: &mut (impl AsyncRead + Unpin), unread: &mut BytesMut) {
    while unread.len() <= MESSAGE_BYTES_MAX {
        if !matches!(reader.read_buf(unread).await, Ok(1..)) {
            return;
        }
    }
    std::future::pending().await
}
