//! What the Helm chart is known to lack. These tests only read its text, and `.ci/chart` runs it.

const SETTINGS: &str = include_str!("../../../examples/helm/blindnotary/templates/_settings.tpl");

#[test]
#[should_panic(expected = "pods listen only on IPv4")]
fn known_issue_the_chart_needs_ipv4() {
    assert!(!SETTINGS.contains(r#"listen = "0.0.0.0:"#), "pods listen only on IPv4");
}

#[test]
#[should_panic(expected = "only notaries are told their region")]
fn known_issue_the_chart_gives_relays_no_region() {
    let (before, _) = SETTINGS.rsplit_once("region =").unwrap();
    let condition = before.lines().rfind(|line| line.contains("$role")).unwrap();
    assert!(condition.contains(r#""relay""#), "only notaries are told their region");
}
