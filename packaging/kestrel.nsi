; The installer for Windows. scripts/release.sh defines VERSION, FILES, REMOVALS and OUT.
; It installs for one user, and never touches the data folder.
Target amd64-unicode
Name Kestrel
OutFile "${OUT}"
RequestExecutionLevel user
ManifestDPIAware true
AllowSkipFiles off

!include LogicLib.nsh
!define ENTRY Software\Microsoft\Windows\CurrentVersion\Uninstall\Kestrel
!define PROGRAM $INSTDIR\kestrel.exe
!define MENU $SMPROGRAMS\Kestrel
InstallDir $LOCALAPPDATA\Programs\Kestrel
InstallDirRegKey HKCU ${ENTRY} InstallLocation

Page components
Page instfiles
UninstallText "This removes the program. Your wallet stays in $LOCALAPPDATA\kestrel\data."
UninstPage uninstConfirm
UninstPage instfiles

!macro Kestrel arguments
  nsExec::ExecToLog '"${PROGRAM}" ${arguments}'
  Pop $0
!macroend

; Windows keeps the file of a running program, and for a moment after its end.
!macro RemoveProgram
  !insertmacro Kestrel stop
  ${For} $1 1 40
    Delete "${PROGRAM}"
    ${IfNot} ${FileExists} "${PROGRAM}"
      ${Break}
    ${EndIf}
    Sleep 250
  ${Next}
  ${If} ${FileExists} "${PROGRAM}"
    Abort "Kestrel is still running. Stop every node, and try again."
  ${EndIf}
!macroend

Section Kestrel
  SectionIn RO
  !insertmacro RemoveProgram
  ; The data folder may hold a hard link to the old snapshot, so that file is not written over.
  Delete $INSTDIR\release.snapshot
  Delete $INSTDIR\network.toml
  SetOutPath $INSTDIR
  File /r "${FILES}/*"
  WriteUninstaller $INSTDIR\uninstall.exe
  WriteRegStr HKCU ${ENTRY} DisplayName Kestrel
  WriteRegStr HKCU ${ENTRY} DisplayVersion ${VERSION}
  WriteRegStr HKCU ${ENTRY} InstallLocation $INSTDIR
  WriteRegStr HKCU ${ENTRY} UninstallString '"$INSTDIR\uninstall.exe"'

  ; The shortcuts start in this folder.
  SetOutPath $PROFILE
  CreateDirectory "${MENU}"
  CreateShortcut "${MENU}\Kestrel.lnk" "${PROGRAM}" open
  CreateShortcut "${MENU}\Stop Kestrel.lnk" "${PROGRAM}" stop
  CreateShortcut "${MENU}\Kestrel commands.lnk" $SYSDIR\cmd.exe '/k set "PATH=$INSTDIR;%PATH%"'
SectionEnd

; Left out, it keeps whatever the user chose before.
Section /o "Start the node when I log in"
  !insertmacro Kestrel "autostart on"
SectionEnd

Section "Open Kestrel now"
  ${IfNot} ${Silent}
    Exec '"${PROGRAM}" open'
  ${EndIf}
SectionEnd

Section Uninstall
  !insertmacro Kestrel "autostart off"
  !insertmacro RemoveProgram
  !include "${REMOVALS}"
  Delete "${MENU}\Kestrel.lnk"
  Delete "${MENU}\Stop Kestrel.lnk"
  Delete "${MENU}\Kestrel commands.lnk"
  RMDir "${MENU}"
  DeleteRegKey HKCU ${ENTRY}
  Delete $INSTDIR\uninstall.exe
  RMDir $INSTDIR
SectionEnd
