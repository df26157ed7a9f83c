//! The charset that a response declares.

use encoding_rs::Encoding;
use html5gum::{DefaultEmitter, StartTag, Token, Tokenizer};

use crate::{Charset, Error};

impl Charset {
    /// The charset that a Content-Type names. Servers and browsers differ on which of several labels counts, and on
    /// what may be quoted, so all that look like one must agree.
    pub fn of_content_type(content_type: &str) -> Result<Option<Self>, Error> {
        let content_type = content_type.to_ascii_lowercase();
        let values = content_type.split("charset").skip(1).filter_map(|it| it.trim_start().strip_prefix('='));
        let mut found = None;
        for value in values {
            let label = value.split([';', ',']).next().unwrap_or_default().trim().trim_matches(['"', '\'']);
            let charset = Self::named(label)?;
            let first = *found.get_or_insert(charset);
            if first != charset {
                return Err(Error::Several(first.name(), label.to_owned()));
            }
        }
        Ok(found)
    }

    /// The charset that a page declares. As in a browser, a byte order mark comes first, then the Content-Type, then a
    /// `meta` element if the page `is_html`, and then an XML declaration.
    pub fn of_page(content_type: &str, body: &[u8], is_html: bool) -> Result<Option<Self>, Error> {
        if let Some((encoding, _)) = Encoding::for_bom(body) {
            return Ok(Some(Self(encoding)));
        }
        let in_markup = || is_html.then(|| of_meta(body)).flatten().or_else(|| of_xml_declaration(body));
        // Markup that could be read as ASCII isn't UTF-16, whatever it says.
        Ok(Self::of_content_type(content_type)?
            .or_else(|| in_markup().map(|it| Self(it.0.output_encoding()))))
    }
}

fn start_tags(markup: &[u8]) -> impl Iterator<Item = StartTag<()>> {
    let mut emitter = DefaultEmitter::default();
    emitter.naively_switch_states(true);
    Tokenizer::new_with_emitter(markup, emitter).filter_map(|token| match token {
        Ok(Token::StartTag(tag)) => Some(tag),
        _ => None,
    })
}

fn attribute<'t>(tag: &'t StartTag<()>, name: &str) -> Option<&'t str> {
    str::from_utf8(tag.attributes.get(name.as_bytes())?).ok()
}

fn of_meta(html: &[u8]) -> Option<Charset> {
    start_tags(html).filter(|tag| *tag.name == b"meta").find_map(|tag| match attribute(&tag, "charset") {
        Some(label) => Charset::named(label).ok(),
        None => {
            attribute(&tag, "http-equiv").filter(|name| name.eq_ignore_ascii_case("content-type"))?;
            Charset::of_content_type(attribute(&tag, "content")?).ok()?
        }
    })
}

fn of_xml_declaration(xml: &[u8]) -> Option<Charset> {
    let attributes = xml.strip_prefix(b"<?xml")?.split(|&byte| byte == b'>').next()?;
    let tag = start_tags(&[b"<xml", attributes, b">"].concat()).next()?;
    Charset::named(attribute(&tag, "encoding")?).ok()
}
