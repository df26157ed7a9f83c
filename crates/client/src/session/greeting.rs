//! Dialling the server and checking its hello, beside whatever is left of the set-up.

use blindnotary_session::borrower::ClientRandom;
use blindnotary_tls as tls;

use super::{
    Start,
    handshake::{Greeted, Handshake},
    set_up::Dialling,
};
use crate::{
    Error, Platform, Progress,
    fleet::notary::Phase,
    server::{ClientHello, direct::refuses_terms},
};

impl<'a, P: Platform> Handshake<'a, '_, P> {
    /// Dials the server and checks its hello, beside whatever is left of the set-up. There is no result if
    /// the server needs another mode than the session's.
    pub(super) async fn greet_server(&self, start: Start<'a, P>) -> Result<Option<Greeted<'a, P>>, Error> {
        let Self { context, admitted, target, .. } = *self;
        let platform = &*context.platform;
        admitted.notary.check_time(admitted.id)?;
        let mode = start.plan().mode();
        if target.only_tls13 && mode.suite.version() != tls::Version::Tls13 {
            return Ok(None);
        }
        admitted.check_standing(context)?;
        let dialling = admitted.before_dialling(context, start).await?;

        context.report_in(admitted.id, Progress::Handshake);
        let terms = context.surveys.known(target).filter(|terms| terms.mode == mode).unwrap_or(mode.into());
        // The certificate is judged at the notary's time, as the lender will judge it.
        let hello = |terms, random: &ClientRandom, share| ClientHello {
            terms,
            random: random.bytes(),
            share,
            time_ms: admitted.id.time_ms(),
        };
        let greet = async |hello| target.greet(platform, hello).await;
        let mut random = ClientRandom::new(admitted.id);
        let (mut said, prepared) = match dialling {
            Dialling::AfterSetUp(prepared) => {
                let greeting = greet(hello(terms, &random, Some(prepared.client_point().clone())));
                (admitted.notary.beside(Phase::HANDSHAKE, greeting).await?, *prepared)
            }
            Dialling::BesideSetUp(begun) => {
                let greeting = greet(hello(terms, &random, None));
                match admitted.beside_set_up(context, *begun, greeting).await? {
                    (Some(said), prepared) => (said, prepared),
                    (None, prepared) => {
                        random = ClientRandom::new(admitted.id);
                        (
                            admitted
                                .notary
                                .beside(Phase::HANDSHAKE, greet(hello(terms, &random, None)))
                                .await?,
                            prepared,
                        )
                    }
                }
            }
        };
        if said.as_ref().is_err_and(refuses_terms) {
            let found = admitted
                .notary
                .beside(Phase::HANDSHAKE, context.surveys.after_refusal(platform, target, terms))
                .await?;
            if found.mode != mode {
                return Ok(None);
            }
            // Only in TLS 1.2 can one mode have other terms, so no key share goes out twice.
            if found != terms {
                random = ClientRandom::new(admitted.id);
                said = admitted.notary.beside(Phase::HANDSHAKE, greet(hello(found, &random, None))).await?;
            }
        }
        let (server, greeting) = said?;
        admitted.check_standing(context)?;
        Ok(Some(Greeted { server, prepared, random, greeting }))
    }
}
