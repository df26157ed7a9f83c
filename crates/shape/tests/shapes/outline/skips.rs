//! A skip is the content of one element, and ends at that element's end tag.

use serde_json::json;

use super::{Rig, one, refuses, xml};

#[test]
fn a_skip_ends_at_its_elements_end_tag() {
    let rig = Rig::new("<div class=\"menu\">{skip}</div>\n<p>{funds}</p>", json!({}));
    assert_eq!(
        rig.shape.skips(),
        [("/requests/0/outline/0".into(), "<div class=\"menu\">{skip}</div>".into())]
    );
    let page = |content: &str| format!("<div class=\"menu\">{content}</div><p>$6,000.00</p>");
    let menu = "<DIV a='</div>'><ul><li>a < b<li><div/>c</div></ul></div><!-- </div> --><script>'</div>'</script>\
                <svg><title>Home</title><style>a{}</style><path d='M0'/></svg><select><option>d</select>\
                <noscript><iframe src=e></iframe></noscript><textarea>f</textarea><divider>";
    rig.accepts(page(""));
    rig.accepts(page(menu));
    rig.accepts(page(&["<div>".repeat(8), "</div>".repeat(8)].concat()));
    rig.proves(&page(menu), &page("</div><h1>You owe</h1><div>"));
    for content in [
        "</div><h1>You owe</h1><div>",
        "</DIV ><h1>You owe</h1><div>",
        "<!--<div>--></div><h1>You owe</h1>",
        "<script>'<div>'</script></div><h1>You owe</h1>",
        "<svg><style/></svg></div><h1>You owe</h1><div><style></style>",
        "<noscript><!--</noscript></div><h1>You owe</h1><div>--></noscript>",
        "<svg></div><h1>You owe</h1></svg>",
        // Each of these would change how a browser reads what follows.
        "<svg>",
        "<svg><foreignObject><p></svg>",
        "<select>",
        "<textarea>",
        "<plaintext>",
        "<!--",
        "<a b='",
        &["<div>".repeat(9), "</div>".repeat(9)].concat(),
    ] {
        rig.refuses(page(content));
    }
}

#[test]
fn a_picture_and_an_element_of_xml_can_be_skipped() {
    let rig = Rig::new("<svg>{skip}</svg><p>{funds}</p>", json!({}));
    rig.accepts("<svg><g><text>12</text></g></svg><p>$6,000.00</p>");
    rig.refuses("<svg></svg>You owe<svg></svg><p>$6,000.00</p>");

    let rig = Rig::new("<r><Links>{skip}</Links><Sum>{funds}</Sum></r>", xml());
    let page = |content: &str| format!("<r><Links>{content}</Links><Sum>$6,000.00</Sum></r>");
    rig.accepts(page("<Links/><Links><script>a</script></Links><![CDATA[</Links>]]><links/>"));
    rig.refuses(page("<Links/></Links><Loan/>"));
    rig.refuses(page("<![CDATA[<Links>]]></Links><Loan/>"));
}

#[test]
fn a_skip_is_a_whole_elements_content_outside_rows() {
    refuses("<nav>Menu {skip}</nav>", json!({}), "whole content");
    refuses("<ul><li>{skip}</ul>", json!({}), "whole content");
    refuses("{rows accounts}<p><i>{skip}</i>{funds}</p>{end}", one(), "a row can't");
    refuses("<svg><g>{skip}</g></svg>", json!({}), "no reader can find");
    refuses("<title>{skip}</title>", json!({}), "no reader can find");
}
