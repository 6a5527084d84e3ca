//! Takes a request for done only if its reply proves it.
//!
//! S3 sends the status 200 before it has done the work, and a gateway may answer with a page of its own. The library
//! takes any such body for an empty listing, or for a copy that was made.
//!
//! Invariant: a reply without its request's proof reaches the library with the status 500. So the request is repeated,
//! and its outcome counts as unknown if it never succeeds.

use std::collections::BTreeMap;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use quick_xml::events::Event;
use reqwest::header::{AUTHORIZATION, ETAG, LAST_MODIFIED};
use reqwest::{Method, StatusCode};

/// How much of a reply an error quotes.
const QUOTED_BYTES: usize = 500;

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

#[derive(Clone, Copy)]
enum Proof {
    /// A whole listing, which says how to go on if it is not the last.
    Page,
    /// A whole document with this root.
    Document(&'static str),
    /// The headers that describe an object.
    Object,
    NoBody,
}

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let proof = Proof::wanted_for(&request);
        let reply = self.0.execute(request).await?;
        let Some(proof) = proof.filter(|_| reply.status().is_success()) else { return Ok(reply) };
        let (mut head, body) = reply.into_parts();
        let quoted = if matches!(proof, Proof::Object) {
            let is_range = head.status == StatusCode::PARTIAL_CONTENT;
            if is_range || [ETAG, LAST_MODIFIED].iter().any(|name| head.headers.contains_key(name)) {
                return Ok(HttpResponse::from_parts(head, body));
            }
            "it has neither an ETag nor a time of change".to_owned()
        } else {
            match body.bytes().await {
                Ok(body) if proof.is_in(&body) => return Ok(HttpResponse::from_parts(head, body.into())),
                Ok(body) => String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]).into_owned(),
                Err(error) => error.to_string(),
            }
        };
        let problem = format!("a reply of status {} does not show that the request succeeded: {quoted}", head.status);
        head.status = StatusCode::INTERNAL_SERVER_ERROR;
        Ok(HttpResponse::from_parts(head, problem.into()))
    }
}

impl Proof {
    /// `None` for the requests that fetch credentials, which share the connector and are not signed.
    fn wanted_for(request: &HttpRequest) -> Option<Proof> {
        let query = request.uri().query().unwrap_or_default();
        let has = |name| query.split('&').any(|pair| pair.split('=').next() == Some(name));
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        let is_signed = request.headers().get(AUTHORIZATION).is_some_and(|value| value.as_bytes().starts_with(b"AWS4"));
        match *request.method() {
            Method::GET if has("list-type") => Some(Proof::Page),
            Method::PUT if is_copy && has("uploadId") => Some(Proof::Document("CopyPartResult")),
            Method::PUT if is_copy => Some(Proof::Document("CopyObjectResult")),
            Method::POST if has("uploads") => Some(Proof::Document("InitiateMultipartUploadResult")),
            Method::POST if has("uploadId") => Some(Proof::Document("CompleteMultipartUploadResult")),
            Method::POST if has("delete") => Some(Proof::Document("DeleteResult")),
            Method::DELETE => Some(Proof::NoBody),
            Method::HEAD => Some(Proof::Object),
            Method::GET | Method::PUT if is_signed && !has("session") => Some(Proof::Object),
            _ => None,
        }
    }

    fn is_in(self, body: &[u8]) -> bool {
        match self {
            Proof::Page => children_of("ListBucketResult", body).is_some_and(|children| {
                let is_truncated = children.get("IsTruncated").is_some_and(|text| text.eq_ignore_ascii_case("true"));
                !is_truncated || children.get("NextContinuationToken").is_some_and(|token| !token.is_empty())
            }),
            Proof::Document(root) => children_of(root, body).is_some(),
            Proof::Object | Proof::NoBody => body.trim_ascii().is_empty(),
        }
    }
}

/// The plain text of each child of the root, by its name. `None` unless the body is a whole document with that root.
fn children_of(root: &str, body: &[u8]) -> Option<BTreeMap<String, String>> {
    let mut reader = quick_xml::Reader::from_reader(body);
    reader.config_mut().expand_empty_elements = true;
    let mut children = BTreeMap::new();
    let mut open: Vec<String> = Vec::new();
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) => open.push(tag.local_name().as_ref().to_owned()),
            Event::Text(text) if let [_, child] = &open[..] => {
                _ = children.insert(child.clone(), text.trim().to_owned())
            }
            Event::End(_) if let [name] = &open[..] => return (name == root).then_some(children),
            Event::End(_) => _ = open.pop(),
            Event::Eof => return None,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_document_of_the_right_kind_is_proof() {
        let page =
            |inner: &str| format!("<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"a\">{inner}</ListBucketResult>");
        let token = "<NextContinuationToken>2</NextContinuationToken>";
        for (body, is_proof) in [
            (page("<IsTruncated>false</IsTruncated><Contents><Key>a&amp;b</Key></Contents>"), true),
            (page(&format!("<IsTruncated>true</IsTruncated>{token}")), true),
            (page("<IsTruncated>true</IsTruncated>"), false),
            (page("<IsTruncated>true</IsTruncated><NextContinuationToken/>"), false),
            ("<ListBucketResult><IsTruncated>false</IsTruncated>".to_owned(), false),
        ] {
            assert_eq!(Proof::Page.is_in(body.as_bytes()), is_proof, "{body}");
        }
        assert!(Proof::Document("DeleteResult").is_in(b"  <DeleteResult/>"));
        for body in ["<?xml version=\"1.0\"?>\n  ", "<Error><Code>SlowDown</Code></Error>", "<html>Back soon</html>"] {
            for proof in [Proof::Page, Proof::Document("CopyObjectResult"), Proof::NoBody] {
                assert!(!proof.is_in(body.as_bytes()), "{body}");
            }
        }
    }
}
