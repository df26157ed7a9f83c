//! The flags that describe a request, with curl's names and meanings.

mod data;
mod sources;

use std::{ffi::OsString, path::Path};

use blindnotary_client::{CookieJar, Request, RequestError};
use clap::ArgAction;

use self::data::{Data, split_at};
pub use self::sources::Sources;
use crate::{failure::Failure, usage::WITHOUT_CURL};

/// The request's flags.
#[derive(clap::Args)]
#[command(next_help_heading = "Request (as in curl)")]
pub struct RequestArgs {
    /// The page's https URL
    #[arg(value_name = "URL", help_heading = None)]
    page: Option<String>,
    #[arg(long, hide = true, conflicts_with = "page")]
    url: Option<String>,
    /// The method [default: GET, or POST with a body]
    #[arg(short = 'X', long = "request", value_name = "METHOD")]
    method: Option<String>,
    /// A header as 'Name: value', or @FILE with one a line (@- is standard input)
    #[arg(short = 'H', long = "header", value_name = "HEADER")]
    headers: Vec<OsString>,
    /// Cookies as 'a=1; b=2', or a cookie file (- is standard input)
    #[arg(short = 'b', long = "cookie", value_name = "COOKIES")]
    cookies: Vec<OsString>,
    #[command(flatten)]
    data: Data,
    /// Put the data in the URL's query string, and send a GET
    #[arg(short = 'G', long)]
    get: bool,
    /// Send a HEAD request
    #[arg(short = 'I', long, conflicts_with = "method")]
    head: bool,
    /// The User-Agent header
    #[arg(short = 'A', long, value_name = "TEXT")]
    user_agent: Option<OsString>,
    /// The Referer header
    #[arg(short = 'e', long, value_name = "URL")]
    referer: Option<OsString>,
    /// Basic authentication
    #[arg(short = 'u', long, value_name = "USER:PASSWORD")]
    user: Option<OsString>,
    /// Keep a backslash before [ ] { or } in the URL
    #[arg(short = 'g', long, action = ArgAction::Count)]
    globoff: u8,
    /// Keep /./ and /../ in the URL's path
    #[arg(long)]
    path_as_is: bool,
    /// Use TLS 1.3 even if the server has the cheaper TLS 1.2, for a lender who requires it
    #[arg(long = "tlsv1.3")]
    pub only_tls13: bool,
    /// Accepted without effect: parts of a compressed page can't be hidden, so none is asked for
    #[arg(long, aliases = ["http1.1", "show-error"], short_alias = 'S', action = ArgAction::Count)]
    compressed: u8,
}

impl RequestArgs {
    /// Builds the request, reading the files that the flags name.
    pub fn build(&self, sources: &mut Sources) -> Result<Request, Failure> {
        self.build_for(self.url().ok_or_else(|| Failure::usage("the page's URL is missing"))?, sources)
    }

    pub fn url(&self) -> Option<&str> {
        self.page.as_deref().or(self.url.as_deref())
    }

    /// The same, in place of the URL that was or wasn't given.
    pub fn build_for(&self, url: &str, sources: &mut Sources) -> Result<Request, Failure> {
        if matches!(url.split_whitespace().next(), Some("curl" | "curl.exe")) {
            return Err(Failure::usage(WITHOUT_CURL));
        }
        let mut url = url.to_owned();
        if self.globoff == 0 {
            url = ["[", "]", "{", "}"]
                .iter()
                .fold(url, |url, bracket| url.replace(&format!("\\{bracket}"), bracket));
        }
        let mut body = self.data.join(sources)?;
        if let Some(query) = body.take_if(|_| self.get) {
            let query =
                String::from_utf8(query).map_err(|_| Failure::usage("the data for -G isn't UTF-8 text"))?;
            url.truncate(url.find('#').unwrap_or(url.len()));
            url = format!("{url}{}{query}", if url.contains('?') { '&' } else { '?' });
        }
        let mut request = if self.path_as_is { Request::with_path_as_is(&url) } else { Request::new(&url) }?;
        if let Some(body) = body {
            request = request.body(body);
        }
        if let Some(method) = self.method.as_deref().or(self.head.then_some("HEAD")) {
            request = request.method(method)?;
        }
        if self.only_tls13 {
            request = request.only_tls13();
        }
        if let Some(login) = &self.user {
            if !login.as_encoded_bytes().contains(&b':') {
                return Err(Failure::usage("-u takes USER:PASSWORD"));
            }
            request = request.basic_auth(login.as_encoded_bytes());
        }
        self.add_cookies(self.add_headers(request, sources)?, sources)
    }

    fn add_headers(&self, mut request: Request, sources: &mut Sources) -> Result<Request, Failure> {
        let mut given = Vec::new();
        for argument in &self.headers {
            let Some(path) = argument.as_encoded_bytes().strip_prefix(b"@") else {
                request = add_header(request, argument.as_encoded_bytes(), &mut given)?;
                continue;
            };
            let text = sources.read_lines(path)?;
            if text.trim_ascii().is_empty() {
                return Err(Failure::usage(format!("{}: it holds no header", String::from_utf8_lossy(path))));
            }
            let lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
            for (index, line) in lines.flat_map(|line| line.split(|&byte| byte == b'\r')).enumerate() {
                if !line.is_empty() && !line.starts_with(b"#") {
                    request = add_header(request, line, &mut given).map_err(|error| {
                        let path = String::from_utf8_lossy(path);
                        Failure::usage(format!("{path}, line {}: {}", index + 1, error.message))
                    })?;
                }
            }
        }
        for (name, value) in [("User-Agent", &self.user_agent), ("Referer", &self.referer)] {
            if let Some(value) = value.as_ref().filter(|_| !given.contains(&name.to_ascii_lowercase())) {
                request = if value.is_empty() {
                    request.without_header(name)
                } else {
                    request.header(name, value.as_encoded_bytes())?
                };
            }
        }
        Ok(request)
    }

    fn add_cookies(&self, mut request: Request, sources: &mut Sources) -> Result<Request, Failure> {
        let now = crate::now().as_secs().cast_signed();
        let mut jar: Option<CookieJar> = None;
        for argument in self.cookies.iter().map(|argument| argument.as_encoded_bytes()) {
            if argument.contains(&b'=') {
                request = request.header("Cookie", argument)?;
                continue;
            }
            // An empty name only turns on the keeping of cookies across redirects.
            let more = match argument.strip_prefix(b"@").unwrap_or(argument) {
                [] => CookieJar::empty(now),
                path if path != b"-" && !str::from_utf8(path).is_ok_and(|it| Path::new(it).exists()) => {
                    return Err(Failure::local(
                        "file",
                        "-b takes cookies as 'NAME=VALUE', or a cookie file. It was given no = and no file that \
                         exists; the text isn't repeated here, since it may be your login",
                    ));
                }
                path => CookieJar::parse(&sources.read_lines(path)?, now)
                    .map_err(|error| Failure::usage(format!("{}: {error}", String::from_utf8_lossy(path))))?,
            };
            match &mut jar {
                Some(jar) => jar.extend(more),
                None => jar = Some(more),
            }
        }
        Ok(match jar {
            Some(jar) => request.cookie_jar(jar),
            None => request,
        })
    }
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        Self::usage(error)
    }
}

/// Adds `Name: value`. `Name:` removes a default header, and `Name;` sends an empty one.
fn add_header(request: Request, line: &[u8], given: &mut Vec<String>) -> Result<Request, Failure> {
    let (name, value) = match split_at(line, b':') {
        // A browser's tools list HTTP/2's :authority, :method, :path and :scheme, which the URL stands for.
        Some(([], _)) => return Ok(request),
        Some((name, value)) => {
            (name.trim_ascii_end(), Some(value).filter(|value| !value.trim_ascii().is_empty()))
        }
        None => match line.trim_ascii_end().strip_suffix(b";") {
            Some(name) => (name, Some(&b""[..])),
            None => return Err(Failure::usage("a header must have the form 'Name: value'")),
        },
    };
    let name = String::from_utf8_lossy(name);
    given.push(name.to_ascii_lowercase());
    Ok(match value {
        Some(value) => request.header(&name, value)?,
        None => request.without_header(&name),
    })
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        request: RequestArgs,
    }

    fn sent(arguments: &[&str]) -> Result<String, Failure> {
        let command = Command::parse_from(["curl", "https://bank.example/x"].iter().chain(arguments));
        Ok(String::from_utf8(command.request.build(&mut Sources::default())?.to_bytes()?.to_vec()).unwrap())
    }

    #[test]
    fn a_browsers_copy_as_curl_is_accepted() {
        let arguments = [
            "--compressed",
            "--globoff",
            "-X",
            "POST",
            "-H",
            "accept: text/html",
            "-H",
            "TE: trailers",
            "-b",
            "a=1",
        ];
        let sent =
            sent(&[&arguments[..], &["-A", "Fox", "-e", "https://r/", "--data-raw", "@x"]].concat()).unwrap();
        assert_eq!(
            sent,
            "POST /x HTTP/1.1\r\nHost: bank.example\r\nContent-Type: application/x-www-form-urlencoded\r\n\
             accept: text/html\r\nTE: trailers\r\nUser-Agent: Fox\r\nReferer: https://r/\r\nCookie: a=1\r\n\
             Content-Length: 2\r\nAccept-Encoding: identity\r\nConnection: close\r\n\r\n@x"
        );
    }

    #[test]
    fn data_flags_join_in_order() {
        let arguments = ["--data-urlencode", "q=a b&é", "-d", "-x=1", "--data-binary", "y"];
        assert!(sent(&arguments).unwrap().ends_with("\r\n\r\nq=a+b%26%C3%A9&-x=1&y"));
        assert!(sent(&["-G", "-d", "a=1", "-d", "b=2"]).unwrap().starts_with("GET /x?a=1&b=2 "));
    }

    #[test]
    fn a_header_file_may_be_pasted_on_windows() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let argument = format!("@{}", file.path().display());
        std::fs::write(&file, "\u{feff}X-A: 1 \r\n\r\nX-Empty;\r\nAccept:\r\n").unwrap();
        let request = sent(&["-H", &argument]).unwrap();
        assert!(request.contains("\r\nX-A: 1\r\nX-Empty: \r\n") && !request.contains("Accept:"));

        std::fs::write(&file, "X-A: 1\nsecret\n").unwrap();
        let failure = sent(&["-H", &argument]).unwrap_err();
        assert!(failure.message.contains("line 2") && !failure.message.contains("secret"));
        assert_eq!(failure.exit_code(), 2);
    }
}
