//! Pages that gave a false `valid` under a template of version 3, each beside its honest twin.

use blindnotary_text::Charset;

use super::*;

const HEADING: &str = "<h2><span>Savings</span> <span hidden>Loan</span> accounts for December 2026</h2>";
const ACCOUNTS: &str = "{rows accounts}<tr><td>{text but Total}</td><td>{funds}</td></tr>{end}";
const DEBTS: &str = "{rows debts}<tr><td>Loan {digits}</td><td>{debt}</td></tr>{end}";

fn listing(holder: &str, rows: &str) -> String {
    framed(holder, &format!("<div><section id=\"list\">{HEADING}<table>{rows}</table></section></div>"))
}

#[test]
fn nothing_around_a_picked_row_changes_its_meaning_unseen() {
    let mut case = Case::new(&listing("{holder}", ACCOUNTS));
    let honest = listing("Ann Archer", &rows(&[("Daily", "$12.00"), ("House", "$9,000.00")]));
    for (old, new) in [
        ("<main>", "<div role='alert'>You are viewing the accounts of Rich Rowe.</div><main>"),
        ("US dollars", "Mexican pesos"),
        ("<span>Savings</span> <span hidden>", "<span hidden>Savings</span> <span>"),
        ("<title>Savings", "<title>Loans"),
        ("</table>", "</table><p class='note'>These are amounts that you owe.</p>"),
        ("<h2>", "<div class='group'>Loans</div><h2>"),
        ("<tr><td>House", "<tr><td>Loans</td><td>12/31/2026</td></tr><tr><td>House"),
        ("December 2026", "March 2019"),
    ] {
        case.tells_apart(&honest, honest.replace(old, new), "changed");
    }
    let in_words =
        honest.replace("<tr><td>House", "<tr><td>Loans</td><td>31 Dec 2026</td></tr><tr><td>House");
    case.tells_apart(&honest, in_words, "no proof");
    let after_ancestor = honest.replace("<tr><td>House", "</table></div><div><table><tr><td>House");
    case.tells_apart(&honest, after_ancestor, "no proof");
    let with_total =
        listing("Ann Archer", &rows(&[("Daily", "$2,600.00"), ("Car", "$2,600.00"), ("Total", "$5,200.00")]));
    case.tells_apart(with_total.replace("$2,600.00", "$5,100.00"), with_total, "no proof");
}

#[test]
fn a_label_hides_no_minus() {
    let page = |holder: &str, label: &str, amount: &str| {
        framed(holder, &format!("<span>{label}</span><b>{amount}</b>"))
    };
    let [honest, overdrawn] = ["Balance", "Balance -"].map(|label| page("Ann Archer", label, "$9,000.00"));
    Case::new(&page("{holder}", "Balance", "{funds}")).tells_apart(honest, overdrawn, "changed");
}

#[test]
fn a_limit_misses_no_debt() {
    let mut case = Case::new(&listing("{holder}", DEBTS));
    let honest = listing("Ann Archer", &rows(&[("Loan 41", "$20.00")]));
    for (more, may_be_accepted) in [
        ("<p>Your mortgage: USD 50000</p>", false),
        ("<label>Mortgage <input readonly value='$50,000.00'></label>", false),
        ("<script>showMortgage('$50,000.00')</script>", false),
        ("<p>You owe &#128;90000</p>", false),
        ("<nav class='pager'>Showing 5 of 6 <a href='?page=2'>Next</a></nav>", false),
        (
            "<svg><style/></svg><table><tr><td>Loan 7</td><td>$90,000.00</td></tr></table><style></style>",
            false,
        ),
        ("<iframe><!--</iframe><p>$90,000.00</p><iframe>--></iframe>", false),
        ("<div role='alert'>We can't show your mortgage at the moment.</div>", true),
    ] {
        let verdict = if more.starts_with("<iframe>") { "no proof" } else { "changed" };
        case.tells_apart(&honest, honest.replace("</main>", &format!("{more}</main>")), verdict);
        if verdict == "changed" {
            assert_eq!(case.verdict(case.loan.proof(), &case.names()) == "valid", may_be_accepted, "{more}");
        }
    }
}

#[test]
fn a_page_that_is_cut_after_a_stray_end_is_not_whole() {
    let page = |holder: &str, first: &str, later: &str| {
        format!(
            "<html><h1>{holder}</h1><table>{first}</table><p>Insure it</p></html><table>{later}</table><footer>Bank</footer>"
        )
    };
    let honest = page("Ann Archer", &rows(&[("Loan 41", "$20.00")]), "");
    let mut case = Case::new(&page("{holder}", DEBTS, DEBTS));
    case.tells_apart(&honest, &honest[..honest.rfind("<table>").unwrap()], "changed");
    assert_eq!(case.verdict(case.loan.proof(), &case.names()), "changed");
}

#[test]
fn a_heading_and_a_name_are_read_in_the_pages_charset() {
    for (label, [name, deposits, loans]) in [
        ("iso-8859-1", ["José Müller", "Épargne", "Ëpargne"]),
        ("windows-1251", ["Иван Петров", "Вклады", "Кредиты"]),
        ("gbk", ["张伟", "存款", "贷款"]),
    ] {
        let page = |holder: &str, heading: &str, amount: &str| {
            framed(holder, &format!("<h2>{heading}</h2><b>{amount}</b>"))
        };
        let mut template = outlined(&page("{holder}", deposits, "{funds}"));
        template["requests"][0]["content_type"] = format!("text/html; charset={label}").into();
        let sent = |holder, heading| {
            Charset::named(label).unwrap().encode(&page(holder, heading, "$9,000.00")).unwrap().to_vec()
        };
        let mut case = Case::of(&template);
        case.tells_apart(sent("Ann Archer", deposits), sent("Ann Archer", loans), "changed");
        assert_eq!(
            case.fetch(sent(name, deposits)).loan.prove().unwrap().report().unwrap().fields["holder"],
            name
        );
    }
}

#[test]
fn xml_has_no_unseen_element() {
    let page = |holder: &str, amount: &str| {
        format!("<?xml version=\"1.0\"?><a><of>{holder}</of><sum in=\"USD\">{amount}</sum></a>")
    };
    let mut template = outlined(&page("{holder}", "{funds}"));
    template["requests"][0]["content_type"] = "application/xml".into();
    let (mut case, honest) = (Case::of(&template), page("Ann Archer", "$9,000.00"));
    for (old, new, amended) in [("USD", "MXN", "changed"), ("</a>", "<lien/></a>", "valid")] {
        case.tells_apart(&honest, honest.replace(old, new), "changed");
        assert_eq!(case.verdict(case.loan.proof(), &case.names()), amended);
    }
}
