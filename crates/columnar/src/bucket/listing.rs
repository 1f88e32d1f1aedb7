//! Checks each page of a listing before the `object_store` crate parses it.
//!
//! That crate takes any XML document for an empty last page, also the error that S3 may send with status 200. And it
//! fails a whole page for one key that is no valid [`Path`], which another application of the bucket may have written.

use async_trait::async_trait;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use object_store::path::Path;
use quick_xml::Reader;
use quick_xml::events::Event;
use serde::Deserialize;

type BoxedError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug)]
pub(super) struct ListingService<S>(pub S);

#[async_trait]
impl<S: HttpService> HttpService for ListingService<S> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.call(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        // The crate repeats a listing after an error of this kind.
        let page = filter_page(&body.bytes().await?);
        let page = page.map_err(|cause| HttpError::new_boxed(HttpErrorKind::Interrupted, cause))?;
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
}

/// Returns `page` without the objects whose key is no valid path. Fails unless it is a whole page of a listing.
fn filter_page(page: &[u8]) -> Result<String, BoxedError> {
    let page = str::from_utf8(page)?;
    let mut reader = Reader::from_str(page);
    let build_error = || format!("the reply to a listing is no complete ListBucketResult: {page:.200}").into();
    loop {
        match reader.read_event()? {
            Event::Start(root) if root.local_name().as_ref() == "ListBucketResult" => break,
            Event::Start(_) | Event::Eof => return Err(build_error()),
            _ => {}
        }
    }
    let (mut output, mut copied_offset, mut is_truncated, mut has_token) = (String::new(), 0, false, false);
    loop {
        let start_offset = reader.buffer_position() as usize;
        match reader.read_event()? {
            Event::Start(child) => {
                reader.read_to_end(child.name())?;
                let end_offset = reader.buffer_position() as usize;
                let element = &page[start_offset..end_offset];
                match child.local_name().as_ref() {
                    "Contents" if Path::parse(quick_xml::de::from_str::<Contents>(element)?.key).is_err() => {
                        output.push_str(&page[copied_offset..start_offset]);
                        copied_offset = end_offset;
                    }
                    "IsTruncated" => is_truncated = quick_xml::de::from_str(element)?,
                    "NextContinuationToken" => has_token = !quick_xml::de::from_str::<String>(element)?.is_empty(),
                    _ => {}
                }
            }
            Event::End(_) if has_token || !is_truncated => return Ok(output + &page[copied_offset..]),
            Event::End(_) | Event::Eof => return Err(build_error()),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_page(keys: &[&str], tail: &str) -> String {
        let objects: String = keys.iter().map(|key| format!("<Contents><Key>{key}</Key></Contents>\n")).collect();
        format!("<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"s3\"><Prefix/>{objects}{tail}</ListBucketResult>")
    }

    #[test]
    fn only_invalid_keys_are_omitted() {
        let tail = "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
        let page = filter_page(build_page(&["a//b", "a/&amp;", "a/../b", "a/&#x9;b", "c"], tail).as_bytes()).unwrap();
        assert_eq!(page.replace('\n', ""), build_page(&["a/&amp;", "c"], tail).replace('\n', ""));
    }

    #[test]
    fn incomplete_page_is_an_error() {
        let page = build_page(&["a"], "<IsTruncated>false</IsTruncated>");
        assert_eq!(filter_page(page.as_bytes()).unwrap(), page);
        assert!((0..page.len()).all(|length| filter_page(&page.as_bytes()[..length]).is_err()));
        for page in ["<Error><Code>InternalError</Code></Error>", "<html/>", &page.replace("false", "true")] {
            assert!(filter_page(page.as_bytes()).is_err(), "{page}");
        }
    }
}
