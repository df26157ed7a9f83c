//! What a process builds once, for its first session.

use blindnotary_engine::Cipher;
use blindnotary_mpc::ot::silent;

use crate::{Mode, v12};

/// Each builds something now that a first session in the usual mode would build with its peer waiting.
pub const WARM_UPS: [fn(); 3] =
    [|| _ = v12::demand(Mode::default()), silent::build_code, Cipher::build_tables];
