//! A lender's options as flags, and the reading of the files that they name.

use std::path::{Path, PathBuf};

use blindnotary_proof::VerifyOptions;

use crate::{deploy::authority::load_trust, failure::Failure, files};

type File = PathBuf;
/// A file of revocation lists. Its type is another, since its limit is.
type ListFile = Box<Path>;

macro_rules! expected {
    ($($(#[doc = $doc:tt])* $name:ident: $type:ty $(as $foreign:ty)? = $default:tt, $flag:tt;)*) => {
        #[derive(Clone, clap::Args)]
        pub struct Expected {
            /// The fleet's trust.json. Repeat it for several fleets
            #[arg(long, value_name = "FILE", required = true)]
            pub trust: Vec<PathBuf>,
            $(
                $(#[doc = $doc])*
                #[arg $flag]
                pub $name: $type,
            )*
        }

        impl Expected {
            /// The options, with each file's text in place of its name.
            pub fn load(&self) -> Result<VerifyOptions, Failure> {
                // A file that isn't what it should be is named here, where its name is known.
                let trust = self.trust.iter().map(|path| load_trust(path).map(|trust| trust.to_json()));
                Ok(VerifyOptions {
                    trust: trust.collect::<Result<_, _>>()?,
                    $($name: self.$name.load()?,)*
                    max_age_seconds: None,
                })
            }

            /// Every file that the flags name.
            pub fn paths(&self) -> Vec<&Path> {
                [self.trust.paths(), $(self.$name.paths()),*].concat()
            }
        }
    };
}

blindnotary_proof::with_verify_options!(expected);

/// The value of a flag, which may name files.
trait Flag {
    type Loaded;

    fn load(&self) -> Result<Self::Loaded, Failure>;

    fn paths(&self) -> Vec<&Path> {
        Vec::new()
    }
}

impl Flag for File {
    type Loaded = String;

    fn load(&self) -> Result<String, Failure> {
        files::read_text(self, files::SMALL)
    }

    fn paths(&self) -> Vec<&Path> {
        vec![self]
    }
}

impl Flag for ListFile {
    type Loaded = String;

    fn load(&self) -> Result<String, Failure> {
        files::read_text(self, files::REVOCATION_LISTS)
    }

    fn paths(&self) -> Vec<&Path> {
        vec![self]
    }
}

impl<T: Flag> Flag for Option<T> {
    type Loaded = Option<T::Loaded>;

    fn load(&self) -> Result<Self::Loaded, Failure> {
        self.as_ref().map(T::load).transpose()
    }

    fn paths(&self) -> Vec<&Path> {
        self.iter().flat_map(T::paths).collect()
    }
}

impl<T: Flag> Flag for Vec<T> {
    type Loaded = Vec<T::Loaded>;

    fn load(&self) -> Result<Self::Loaded, Failure> {
        self.iter().map(T::load).collect()
    }

    fn paths(&self) -> Vec<&Path> {
        self.iter().flat_map(T::paths).collect()
    }
}

macro_rules! plain_flags {
    ($($type:ty),*) => {$(
        impl Flag for $type {
            type Loaded = Self;

            fn load(&self) -> Result<Self, Failure> {
                Ok(self.clone())
            }
        }
    )*};
}

plain_flags!(bool, u16, String);
