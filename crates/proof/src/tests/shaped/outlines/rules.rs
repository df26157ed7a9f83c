//! A cheater against each rule that an outline's soundness or a borrower's privacy rests on.

use blindnotary_text::Charset;

use super::*;
use crate::ConsentKind;

const ROW: &str = "{rows accounts}<p data-kind=\"deposit\"><i>{text}</i><b>{funds}</b><i>USD</i></p>{end}";
const RICH: &str = "<p data-kind=\"deposit\"><i>Trip</i><b>$9,000.00</b><i>USD</i></p>";

fn add(markup: &str) -> Change {
    Change::Add(markup.into())
}

fn swap(markup: &str) -> Change {
    Change::Swap(markup.into())
}

fn anns(main: &str) -> String {
    framed("Ann Archer", main)
}

#[track_caller]
fn is_no_template(template: &Value, cause: &str) {
    let mistakes = Template::parse(&template.to_string()).unwrap_err().to_string();
    assert!(mistakes.contains(cause), "{mistakes}");
}

#[test]
fn a_rows_data_may_tell_its_kind() {
    let mut case = Case::new(&framed("{holder}", ROW));
    case.tells_apart(anns(RICH), anns(&RICH.replace("deposit", "loan")), "changed");
    assert!(case.is_proved_with(&swap("<p data-kind=\"loan\">")));
    assert!(!case.is_proved_with(&swap("<p data-kind=\"{any}\">")));
    is_no_template(&outlined(&framed("{holder}", &ROW.replace("deposit", "{any}"))), "kind of an account");
}

#[test]
fn a_slot_stays_in_its_token() {
    let main = |link: &str, text: &str, code: &str, amount: &str| {
        format!("<a href=\"{link}\">{text}</a><script>{code}</script><b>{amount}</b>")
    };
    let mut case = Case::new(&framed("{holder}", &main("{any}", "{text}", "{any}", "{funds}")));
    let honest = anns(&main("/a?b=<c>", "Home", "a = '<p>Owed</p>'", "$9,000.00"));
    for [link, text, code] in
        [["\" title=\"Owed", "", ""], ["", "<i>Owed</i>", ""], ["", "", "</script>Owed<script>"]]
    {
        case.tells_apart(&honest, anns(&main(link, text, code, "$9,000.00")), "changed");
    }
}

#[test]
fn only_a_text_slot_takes_words() {
    let slots = ["{digits}", "{date 12/31/2026}", "{amount $1,234.56}", "{token 4}"];
    let main = |values: [&str; 4], amount: &str| format!("<i>{}</i><b>{amount}</b>", values.join("</i><i>"));
    let mut case = Case::new(&framed("{holder}", &main(slots, "{funds}")));
    let honest = ["17", "01/09/2027", "$5.00", "a7f3"];
    for (index, words) in ["17 owed", "in 2019", "-$5.00 debt", "Owed by you"].into_iter().enumerate() {
        let mut values = honest;
        values[index] = words;
        case.tells_apart(anns(&main(honest, "$9,000.00")), anns(&main(values, "$9,000.00")), "changed");
    }
}

#[test]
fn a_skip_ends_with_its_element_and_is_reported() {
    let mut case = Case::new(&framed("{holder}", "<nav>{skip}</nav><b>{funds}</b>"));
    let honest = anns("<nav><nav>Home</nav></nav><b>$9,000.00</b>");
    case.tells_apart(&honest, anns("<nav>Home</nav><h2>Owed</h2><nav></nav><b>$9,000.00</b>"), "changed");
    assert!(!case.fetch(honest.replacen("<nav>", "<nav hidden>", 1)).is_proved_with(&swap("<nav hidden>")));
    let cautions = case.fetch(&honest).loan.prove().unwrap().cautions().join("\n");
    assert!(cautions.contains("skips whatever the page has in <nav>"), "{cautions}");
    is_no_template(&outlined(&framed("{holder}", &ROW.replace("{text}", "{skip}"))), "a row can't have");
}

/// The second byte of this character is the letter A.
#[test]
fn no_character_ends_in_a_constants_letter() {
    let in_shift_jis = |main: &str| {
        let mut template = outlined(&framed("{holder}", main));
        template["requests"][0]["content_type"] = "text/html; charset=shift_jis".into();
        template
    };
    is_no_template(&in_shift_jis("<i>{text}Assets</i><b>{funds}</b>"), "must end its text");
    let sent = |label: &str| {
        Charset::named("shift_jis")
            .unwrap()
            .encode(&anns(&format!("<i>{label}</i><b>$9,000.00</b>")))
            .unwrap()
            .to_vec()
    };
    Case::of(&in_shift_jis("<i>Assets {text}</i><b>{funds}</b>")).tells_apart(
        sent("Assets ア"),
        sent("アssets"),
        "changed",
    );
}

#[test]
fn no_edit_lets_a_debt_pass_as_a_total() {
    let debts = "{rows debts}<p>{text}<b>{debt}</b></p>{end}";
    is_no_template(
        &outlined(&framed("{holder}", &debts.replace("{end}", "{or}<p>Total<b>{like debt}</b></p>{end}"))),
        "two ways",
    );
    let mut case = Case::new(&framed("{holder}", debts));
    let honest = anns("<p>Card<b>$10.00</b></p><p>Total<b>$90.00</b></p><p>Car<b>$1.00</b></p>");
    case.tells_apart(&honest, honest.replace("$90.00", "$90,000.00"), "no proof");
    assert!(!case.is_proved_with(&add("<p>Total<b>$90,000.00</b></p>")));
    let mut case = Case::new(&framed("{holder}", "<b>{funds}</b>"));
    assert!(!case.fetch(anns("<b>-$9,000.00</b>")).is_proved_with(&swap("-{funds}")));
}

#[test]
fn a_cheater_masks_no_word() {
    let mut case = Case::new(&framed("{holder}", &format!("<h2>Hello {{text}}</h2>{ROW}")));
    case.fetch(anns(&format!("<h2>Hello</h2><p>Hello Ann, you owe these</p>{RICH}").replacen(
        "Hello",
        "Hello Ann",
        1,
    )));
    assert!(case.is_proved_with(&add("<p>Hello Ann, you owe these</p>")));
    for mask in ["<p>Hello {text}</p>", "<p>{any}</p>", "<p>{skip}</p>", "<p>Hello {holder}</p>"] {
        assert!(!case.is_proved_with(&add(mask)), "{mask}");
    }
    case.fetch(anns(&format!("<h2>Hi, you owe these</h2>{RICH}")));
    assert!(case.is_proved_with(&swap("Hi, you owe these")));
    assert!(!case.is_proved_with(&swap("Hi{text}")));
}

#[test]
fn no_edit_adds_a_field_or_drops_a_rows_slot() {
    let mut case = Case::new(&framed("{holder}", ROW));
    assert!(
        !case
            .fetch(anns("<h2>Owed</h2><b>$9,000.00</b>"))
            .is_proved_with(&add("<h2>Owed</h2><b>{funds}</b>"))
    );
    assert!(case.fetch(anns(&RICH.replace("<i>USD</i>", ""))).is_proved_with(&Change::Omit(1)));
    assert!(!case.fetch(anns(&RICH.replace("<i>Trip</i>", ""))).is_proved_with(&Change::Omit(1)));
    let heading = "<p data-kind=\"deposit\"><i>Loans</i><i>USD</i></p>";
    assert!(!case.fetch(anns(&format!("{heading}{RICH}"))).is_proved_with(&Change::Omit(1)));
}

#[test]
fn an_edit_of_other_rows_is_never_accepted_and_lets_no_such_row_count() {
    let mut case = Case::new(&framed("{holder}", ROW));
    let in_yen = RICH.replace("USD", "JPY");
    let beside = case.fetch(anns(&format!("{in_yen}{RICH}"))).names();
    assert_eq!(case.verdict(case.loan.proof(), &beside), "changed");
    case.fetch(anns(&in_yen));
    assert_eq!(case.verdict(case.loan.proof(), &beside), "changed");
    assert!(!case.cheater_gets(&["valid", "changed"], &beside, &beside));
}

#[test]
fn an_amendment_changes_no_reader_and_a_proof_is_bound_to_its_edits() {
    let mut case = Case::new(&framed("{holder}", ROW));
    let harmless = case.fetch(anns(&format!("<h2>Ours</h2>{RICH}"))).names();
    assert!(!case.is_valid_for_cheater(&[], &harmless));
    let proof = case.fetch(anns(&format!("<h2>Owed</h2>{RICH}"))).loan.proof().unwrap();
    assert!(!case.is_valid_for_cheater(&harmless, &harmless));
    let at = proof.windows(4).position(|it| it == b"Owed").unwrap();
    let altered = [&proof[..at], b"Ours", &proof[at + 4..]].concat();
    assert_eq!(
        [case.verdict(Ok(proof), &harmless), case.verdict(Ok(altered), &harmless)],
        ["changed", "Format"]
    );
    let misspelled = [NewName { place: harmless[0].place.replace('#', "#0"), ..harmless[0].clone() }];
    assert!(
        !case.fetch(anns(&format!("<h2>Ours</h2>{RICH}"))).is_valid_for_cheater(&misspelled, &misspelled)
    );
}

#[test]
fn no_edit_shows_the_login_and_no_outline_can_guess_it() {
    let mut case = Case::new(&framed("{holder}", ROW));
    let proof =
        case.fetch(anns(&format!("<a href=\"/out?{TOKEN}\">Log out</a>{RICH}"))).loan.proof().unwrap();
    assert!(contains(&proof, "Log out") && !contains(&proof, TOKEN));
    let page = anns(&format!("<h2>{TOKEN}</h2>{RICH}"));
    let refusal = |case: &mut Case| case.fetch(&page).loan.proof().unwrap_err();
    assert_eq!(refusal(&mut case).kind, Kind::Credential);
    let [right, wrong] = [&TOKEN[..2], "Aa"].map(|guess| {
        let error = refusal(&mut Case::new(&framed("{holder}", &format!("<h2>{guess}{{text}}</h2>{ROW}"))));
        (error.kind, error.to_string())
    });
    assert_eq!(right, wrong);
}

#[test]
fn consent_lists_each_edit_whole_and_each_constant_that_could_be_a_guess() {
    let guesses = "<h2>Born 1990</h2>{either}<p>Diabetic</p>{or}<p>Well</p>{end}<b>{funds}</b>";
    let mut case = Case::new(&framed("{holder}", guesses));
    let letter = format!("<aside>{}and a secret</aside>", "Dear Ann, ".repeat(500));
    case.fetch(anns(&format!("<h2>Born 1990</h2><p>Diabetic</p><b>$9,000.00</b>{letter}")));
    assert_eq!(reason(case.loan.disclose(&Choices::default())), "consent");
    let (proof, preview) = case.loan.disclose(&reviewed()).unwrap();
    let told = |kind| {
        Vec::from_iter(preview.needs_consent().iter().filter(|it| it.kind == kind).map(|it| &*it.text))
            .join("\n")
    };
    assert!(told(ConsentKind::Edit).starts_with(&format!("add {letter} at /requests/0/outline#")));
    assert!(
        told(ConsentKind::Test).contains("Born 1990 | Diabetic") && !told(ConsentKind::Test).contains("Well")
    );
    assert_eq!(case.verdict(Ok(proof), &case.names()), "valid");
}
