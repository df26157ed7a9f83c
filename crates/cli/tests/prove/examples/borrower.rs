use blindnotary_client::{Client, Config, Roots, Template, TemplateOptions, Values, Verified};

pub async fn prove_for_review(
    client_toml: &str,
    roots: Roots,
    template_json: &str,
    bank_host: &str,
    token: impl Future<Output = String>,
) -> Result<(Vec<u8>, Verified), Box<dyn std::error::Error>> {
    let client = Client::new(&Config::from_toml(client_toml)?)?.roots(roots);
    let mut options = TemplateOptions { bind: "loan-4711".into(), ..Default::default() };
    options.choices.allow = vec![bank_host.into(), format!("GET {bank_host}/api/accounts")];
    options.choices.will_review = true;
    let login = async {
        let mut values = Values::default();
        values.set("token", &token.await);
        Ok(values.into())
    };
    let proved = client.prove_template(&Template::parse(template_json)?, login, &options).await?;
    Ok((proved.proof, proved.verified))
}
